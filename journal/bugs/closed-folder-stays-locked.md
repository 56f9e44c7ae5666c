# A closed folder stayed locked for a moment

**Found by** a test that failed once in CI.

**How it showed.** Opening a folder again, just after closing it, failed as locked.

**Cause.** The lock ended only when the last copy of its file was closed, and other tests in that process start children. Each has a copy until it runs its program.

**Fix.** Closing a folder unlocks it.

**Test.** `a_folder_is_free_once_it_is_closed_though_a_child_still_shares_its_lock_file`, in the store's `disk/real.rs`.

**Cost.** None.
