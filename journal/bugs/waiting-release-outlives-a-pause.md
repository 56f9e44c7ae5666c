# A waiting release outlived a pause

The tester `t-starts`, a model, found it in the first fix of [an unseen pause](paused-machine-seems-in-touch.md). A release heard the other plants, waited for a shift, and was judged after a pause on those answers.

**Cause.** The answers had only to be newer than the release.

**Fix.** A release that has waited for history, or behind an order that did, needs answers that are newer than the end of that wait.

**Test.** `lines::a_release_that_has_waited_for_a_shift_or_for_its_turn_asks_the_other_plants_again`.

**Cost.** One more round trip each time that such a release is judged. It can then take up to 5 s past its 30.

**What else was tried.** The first fix left this on purpose, since the release came before the hold. But the wait can last minutes.
At first a release also asked again after a wait behind another release. Each release on a busy part then took a round trip of its own, and on the reference fleet 0.6% of the largest plant's orders took 0.5 to 9 s.
Such a wait ends when answers come, so they are as new for the second release as for the first.
