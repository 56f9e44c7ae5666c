# Ready before its own orders

The tester `plants`, a model, found it. With 1,100 writers and a stall of 3 s, a wiped plant became ready in the middle of its download and read a held part as released.

**Cause.** A link remembered only 1,000 of the tips whose stream had failed. Once those were admitted, the plant took itself to have caught up.

**Fix.** It remembers every one.

**Test.** `fetch::tests::a_plant_has_not_caught_up_while_any_of_a_whole_fleets_tips_is_unadmitted`.

**Cost.** 72 bytes and a look-up at each sweep for each such tip, while it is unadmitted.
