# A renamed file brings back a withdrawn verdict (open)

**Found by** a tester, a model. It is the cost of [pairing a verdict only with its own file](typed-verdict-refuses-a-machines-file.md). The case fails at 1045e98 too.

**How it showed.** Release 0.1.0 kept only the passing verdict of a QIF flatness, which was then withdrawn. The same file was loaded under another name, and its two values were saved.

**Cause.** `is_the_verdict_of` demands the same file name, although a file's name should play no part.

**Fix.** None yet. It could demand only that the verdict came from some file.

**Test.** `cases/clients/renamed_file_brings_back_a_withdrawn_verdict.py`, which is marked as expected to fail and is run by hand.
