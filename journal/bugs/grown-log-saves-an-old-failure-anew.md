# A grown log of failures saves an old one anew

**Found by** a tester, a model.

**How it shows.** A part fails, is reworked, passes and is released. The undated log that had its failure gains a row for another part. The old row is saved anew, and the part reads `escape`.

**Cause.** A file that repeats nothing but failures that have had their disposition is taken to report them anew, if their characteristics were measured since.

**What was tried.** To ask about every grown file refused a part's second failure after its rework. To ask only in files of several parts did the same in a batch file: the load saved nothing, and the part could be released. Both were undone, since a failure that is saved twice is less bad than one that is not saved.
To go by the file's name or its first rows was not tried. A batch file can share both with the first one.

**Fix.** [Loading as one transaction](../loading-a-file-again.md). Such a log is refused, and `--only-new` saves only its new row.

**Test.** `a_log_of_failures_that_grows_makes_no_escape` in `crates/runtime/tests/replica/loading`.
