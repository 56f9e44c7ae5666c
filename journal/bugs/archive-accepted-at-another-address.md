# A rebuilt plant waits for an archive that was accepted at another address

**Found by** a model, in a sweep of the simulator (`eras` 1190 and 1269).

**How it showed.** A rebuilt plant read no part and asked for `archive accept`, though the simulator's operator had run that. No answer was wrong.

**Cause.** In both runs, rot destroyed an archive's `id`, and the operator gave it a new one. The operator reaches each archive at the address `in memory`, and the plants at `archive-0` and so on. So the plants' address still listed the lost id, as it would if that share were not mounted.
In 1190 the new id was listed only at the operator's address, which the next `accept` gave to the other archive. In 1269 the plant had two paths to the archive, and took them for a copy.
A real operator can cause the same by running `archive accept` with another path than the plant's.

**Fix.** The plant is right to wait, since it has the same bytes as if that share were not mounted. Its status now asks for `accept` "with this very path", and the manual says so.
The simulator's operator now does what that status says, but only in a run in which rot has destroyed an id. An `accept` at every plant's addresses after the last fault was turned down,
since that would also hide a plant that waits for no reason.

**Test.** `a_copy_of_a_former_archive_does_not_pass_for_the_share_that_took_its_place` accepts at another path first, and then at the plant's. The two seeds became other runs, and their tests were deleted.

**Cost.** None.
