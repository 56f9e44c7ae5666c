# The eras of one side of a split were lost with its disks

A model that tested `b026280d` found it. A dropped hold never came back, and `verify` passed.

**Cause.** The other side's certificates replaced that line's, and only the plants that had it could carry it over.

**Fix.** The tip of each lesser line stays in `lines/`. A plant imports a line that its signers no longer have, `export` merges it, and `verify` names it until a later era has it.

**Test.** `eras::the_eras_of_a_side_that_loses_every_disk_are_merged_from_the_archive`, `the_tip_of_each_rival_line_is_found_in_whatever_order_their_eras_are_published`.

**Cost.** Each survey reads one more small file for each split that made rival eras.
