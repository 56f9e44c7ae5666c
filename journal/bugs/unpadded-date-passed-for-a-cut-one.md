# An unpadded date passed for a cut one

- **Found by** a model that tested [the rule for cut rows](cut-row-counted-twice-in-a-rolling-log.md).
- **How it showed.** A retest of `2026/3/20` was refused, since its part had an equal result of `2026/3/2`.
- **Cause.** The one text is the start of the other, and the rule compared all of a part's files.
- **Fix.** It compares only rows from a file of the same name.
- **Test.** `a_retest_in_another_file_is_no_row_that_was_cut_inside_its_date`.
- **Cost.** Under one name such a retest still needs `--again`. A cut row counts twice if its log has both dropped a row and been renamed.
