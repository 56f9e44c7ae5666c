# A plant's file left out the shifts that it had deferred

**Found by** the tester `operator`, a model.

**How it showed.** A plant with no link saved a tablet's failure, and deferred it. Its file went to the plant that had the cause. Both commands succeeded, and that plant released the part.

**Cause.** Only a tablet's file had its shelf. [That fix](whole-tablet-file-leaves-out-deferred.md) stopped at tablets.

**Fix.** Every node's file has its shelf, with the writers' enrolments. A plant leaves out what it has adopted.

**Test.** `a_plants_file_has_the_shifts_that_it_has_deferred_until_they_are_adopted`, in the simulator's `delivery.rs`.

**Cost.** If both sites lack a cause, each `receive` fails and says so, until the shift is adopted or stranded at the receiver. It still admits the rest.
The test `a_deferred_suffix_does_not_spoil_a_plants_file` demanded success there. It now demands that failure, and that the shift is saved.
