# One sector took both copies of the work list

**Found by** the tester `disk`, a model.

**How it showed.** The tablet exited at every start, with its patches unsent.

**Cause.** The two copies in a small file lay side by side, and a lost work list was an error.

**Fix.** Each copy has pages of its own, and a file of an earlier release is written anew when it is first read. A tablet that loses both follows
nothing, and says so in its log.

**Test.** `a_small_file_of_an_earlier_release_is_read_and_then_outlives_any_page` in the store's `files.rs`, and
`a_tablet_that_has_lost_both_copies_of_its_work_list_starts` in `wide_damage.rs`.

**Cost.** A small file takes at least 8 KiB, and earlier releases cannot read the new layout.
