# A guess about a name became a finding

**How it showed.** `Pin, sherardized` raised `adverse-remark` on a good part, since the word ends in `ed` and was on no list of processes. A flag is history for good, and
needs a disposition. Two earlier fixes had added words to that list, and one of them had let `seal pierced` pass.

**Cause.** Only English tells a process from damage. The reader guessed, and saved its guess as a fact.

**Fix.** Where the lists would have raised a flag for a name, a description, a lot or a title, the file is refused and nothing is saved. The lists are as they were.
The refusal names the word, which is found by leaving out one word at a time. `--ignore` with the text loads the file. Comments keep their flags, also a QIF comment
that is ignored, which until now was searched as a name.

**Tests.** `names.rs` in the tests of `twinlaw-files`. The case `description_of_an_unlisted_process_is_flagged` is deleted for them.

**Cost.** A file whose description does report a defect saves nothing until the text is moved to a comment. `No cracks` with the value 2 and no limits is refused too.
