# A carrier counted a delivered branch as unsent

**Found by** a model, from a lead that `unsent` may stay above 0 after a tablet goes from the whole history to a work list. It ran 1,600 random stories with such changes.

**How it showed.** A carrier had two branches of a restored writer. After a good sync, `unsent` was above 0 until it had tidied its shelf. That takes a moment, or lasts while the disk cannot be written.

**Cause.** The answer for the second branch dropped the mark of the first, which had been let go and was still on the disk.

**Fix.** Marks stay while anything is being let go.

**Test.** `a_branch_that_a_carrier_is_letting_go_is_not_unsent_again`, in the simulator's `delivery/carriers.rs`.

**Cost.** None.

**The lead itself** did not show in those stories. It is probably [another bug](earlier-lifes-shift-stays-unsent.md).
