# A new fleet waited for its own new archives

A model found it as a developer, when the fault run `eras` failed on a loaded machine. No plant of a new fleet became ready, and each advised `archive accept`.

**Cause.** A plant guessed that it was restored if its folder was a copy and it had history. But a folder is often enrolled on one machine and copied to another, and a starting plant takes shifts and files. One that came in the first seconds stopped the whole fleet.

**Fix.** A plant goes by the note that its first start wrote. A backup or a later copy of the store now leaves that note out.

**Test.** The simulator's `a_copied_folder_that_gets_history_in_its_first_start_founds_its_archives`, and `cases/archive/copied_folder_founds_its_archives.py`. A first fix passed the former alone, since a real first start wiped the note again. The fix costs nothing.
