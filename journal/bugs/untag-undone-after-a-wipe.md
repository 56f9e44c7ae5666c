# A repeat after a wipe passed for the first copy of its call

**Found by** the outside checker, and by a model that tested `b026280d`.

**How it showed.** A keyed call was repeated after a wipe, before a sync. An older value was shown again. If the tablet had once been restored, an `untag` or a correction was undone too.

**Cause.** The copy with the least generation decides, and a wipe set the generation back to 0. Two restores of one backup also gave equal generations.

**Fix.** Enrolment leaves its mark in a tablet's folder too, so a later start knows that an empty store was wiped. A wiped, restored or copied folder takes a [birth](../rounds-and-births.md), and laws 5 go by that first.

**Test.** `folder::tests::a_repeat_changes_no_reading_whatever_wipes_and_restores_came_before_it`, and the verifier's `test_repeats.py`.

**Cost.** 32 bytes before compression in each keyed or loaded run of such a folder.
