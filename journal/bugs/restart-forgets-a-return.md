# A restart forgot a return

**Found by** the tester `t-starts2`, a model.

**How it showed.** After a return to a minority, a restart let that side release.

**Cause.** Which plants were new was kept only in memory. The first fix had guessed that a restart must hear the other side in any case, but it needs only its keepers.

**Fix.** [The earlier sets](lone-site-returns-to-a-minority.md) are saved in the same note as the return.

**Test.** `in_touch::counting::a_restart_does_not_forget_that_the_other_side_has_not_heard_of_a_return`.

**Cost.** None of its own.
