# A repeated call's photo was thrown away

**Found by** the tester `tablets`, a model.

**How it showed.** A sync broke between a pack and its photo, and the tablet was restored. The keyed call was repeated and got 200, but its photo was
on no node.

**Cause.** Both ways of recognising a repeat returned before the photos were saved.

**Fix.** A repeat saves those of its photos that the tablet lacks. They are sealed with an empty pack, so the next sync has a tip to hand over.

**Test.** `a_repeated_call_saves_the_photo_that_was_lost_with_a_restore`, in the simulator's `delivery.rs`.

**Cost.** None.

**Later.** No pack in the tablet's chain cites such a photo, so it stayed out of what carriers and files got, and `unsent` missed it if it was sealed with patches. It now always follows a pack
with no runs, and travels with that pack. The test is `the_photo_of_a_repeated_call_goes_with_a_carrier`.
