# A later correction lost to an earlier one after damage

A tester, a model, found two ways. A moved correction won over a later one, once a second lost sector took the correction between them. And a backup brought back a
lost correction, which won over a moved one of a keyed call.

**Cause.** A fix listed only those that no other had listed, so one loss broke the chain. A keyed run has no move mark, so its fix went by its new height. It listed nothing
if the earlier fixes had no key, and the laws did not look at its list.

**Fix.** Under laws 3 a fix always comes after those that it lists. Without damage that is the order by position. A keyed fix always has a list. A list also has the measurement's
first 8 and latest 8 fixes, and follows them when they are moved.

**Test.** `wide_damage::the_last_correction_wins_whichever_others_are_lost_moved_or_brought_back`, the verifier's `test_a_fix_comes_after_a_higher_one_that_it_lists`,
and the scripts `moved_correction_wins_after_a_second_loss` and `lost_correction_wins_over_a_keyed_one`.

**Cost.** Up to 16 more ids in the run of a fix, if its measurement has been corrected before and a key or a move is involved.

**What went wrong.** The first form listed the latest 8 and the highest. It failed when ten corrections were lost after a keyed one.

**What that left.** A moved fix that was not among the first 8 could still win, if damage took the 8 or more that followed it. And a tablet of an earlier release listed nothing, so its later
fix lost to a moved one with a greater first height.

**The cause removed.** In [schema 4](../schema-4.md#numbers-did-not-replace-the-lists-of-corrections) a fix has a number, and the greatest wins. The test is `the_later_fix_wins_however_many_between_are_lost`.
An earlier release refuses schema 4, so it never corrects on top of such a fix: `earlier_tablets_correction_loses_to_a_moved_one`.
