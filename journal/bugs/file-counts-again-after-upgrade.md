# A file counts again after an upgrade

The tester of the operator's tools, a model, found it. A file that 0.1.0 had recorded was recorded again after the upgrade. Its old
value answered a rework that nobody had measured, and the part was released.

**Cause.** A file's key covers its patches, and later readers take more from a file than that of 0.1.0.

**Fix.** Before saving, `record` looks in the trail of the file's first part. If each value is there from the same line of some file,
is dated no earlier than this file says, and was read in another way, the file is refused until `--again` is given.

**Test.** `keys::a_history_shows_values_that_another_reader_took_from_the_same_lines`, and
`a_file_counts_once_however_it_comes_and_whichever_release_loaded_it`.

**Cost and notes.** Each load reads one part's trail, and a repeat reads that of each of its parts. It is a refusal and not "already
recorded", since a file whose limits or verdicts were edited looks the same. Two exact ways were given up. Keeping the reader of 0.1.0 only for
its keys would double the crate. Working its key out from the trail needs the order of patches across parts, which a trail does not keep.
