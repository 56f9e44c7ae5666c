# A busy listener did not hear that a part was let go of

**Found by** a model, as developer, by reading.

**How it showed.** An app read a part as current. While its listener was in a long call, the part left the work list and was let go of. The listener never heard that the part was stale.

**Cause.** The feed gives no status for a withheld part, and a `Change` needs one. The listener had a last status only for the parts that it had itself told of.

**Fix.** `reading`, `work` and `workList` note each part that they show as current, where the listener keeps its own. That also outlasts a change of listener. Each call looks again after noting, and gives the part as stale if it has turned meanwhile.

**Test.** `a_busy_listener_hears_that_a_part_was_let_go_of_which_the_app_had_only_read`, in `crates/tablet/src/tests.rs`.

**Cost.** About 200 bytes of memory for each part that was shown as current, until a listener hears that it is stale or the tablet is closed.
