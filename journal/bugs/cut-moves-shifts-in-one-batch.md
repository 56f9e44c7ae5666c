# A cut moved many shifts in one batch

A tester, a model, found it. After a cut, 40 unsent shifts waited on a tablet's shelf. A second lost sector cost all of them.

**Cause.** Damage costs a batch, and a cut shelved up to 256 suffixes in one. It also admitted them again in one. There, a lost record header cost all that followed it.

**Fix.** Both ways, a cut keeps to the rule of the shelf's compaction. Suffixes share a batch up to 16 KiB, and now up to 2 KiB at a tablet.
A start that follows an interrupted cut skips what is on the shelf already, so it needs no more room than the first.

**Test.** `damage::damage_after_a_cut_leaves_most_of_the_shifts_that_it_moved`, `damage::a_cut_that_is_interrupted_shelves_no_shift_twice`, and the script `cut_shelves_shifts_in_one_batch`.

**Cost.** A cut syncs for each batch, on the way to the shelf and on the way back. In a debug build, a plant with 17,000 batches served after 1.8 s in place of 0.7 s.

**What went wrong.** The first form had 16 KiB at a tablet too, which is dozens of small shifts.

**What is left.** A step that may not fit on the disk is still one batch, since only that gives its room back if it fails. A step has about 256 KiB at a tablet.
