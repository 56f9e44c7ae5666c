# A restored tablet took a cursor from before the restore

**Found by** the tester `t-record`, a model.

**How it showed.** The feed had last said `released`, the restored tablet read `escape`, and no page ever said so.

**Cause.** A cursor from another life was taken for a restart, and only its place in the log was checked. The restore had taken only patches from the journal.

**Fix.** While the journal has patches, a cursor also has the number of all entries and the entry that was written last. Another life refuses it unless it opened with as many, and has that entry.

**Test.** `a_tablet_refuses_a_cursor_that_has_seen_patches_which_a_restore_took`, in the runtime's `reads.rs`.

**Cost.** Such a cursor is longer.

**What else was tried.** The number alone passes once the restored tablet has recorded as much again and restarted. The entry alone is weak after a restart, which forgets which lane was written last.
