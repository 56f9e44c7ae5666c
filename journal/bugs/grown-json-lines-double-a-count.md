# A grown file of JSON Lines doubled its counts

**Found by** a tester, a model.

**How it showed.** A file was loaded, gained a line and was loaded again. Its old count of 1 read 2. Flags that differed only in their `ref` were doubled too.

**Cause.** A file's key covers all of it. Only measurements and flags were compared with what is recorded, and they were paired before their `ref` was looked at.

**Fix.** Every patch is counted. Equal counts are common, so one with no time is old only if the file starts with a loaded one that had it. Each load marks a key of its text to show that. Otherwise the file is refused.

**Test.** `json_lines_that_have_grown_save_no_patch_twice`, `a_count_that_equals_another_is_old_only_by_its_time_or_by_its_file` and `flags_that_differ_only_in_their_ref_are_each_known_again`.

**Cost.** A load takes one more key. A second file with an undated count, note or tag that its part already has needs `at` or an option. So does, once, a log that an earlier release loaded.

**What did not work.** Leaving out every equal patch would lose a count that equals one from the API.
