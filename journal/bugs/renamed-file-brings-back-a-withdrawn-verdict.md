# A renamed file brings back a withdrawn verdict

**Found by** a tester, a model. It is the cost of [pairing a verdict only with its own file](typed-verdict-refuses-a-machines-file.md). The case fails at 1045e98 too.

**How it showed.** Release 0.1.0 kept only the passing verdict of a QIF flatness, which was then withdrawn. The same file was loaded under another name, and its two values were saved.

**Cause.** `is_the_verdict_of` demands the same file name, although a file's name should play no part.

**Fix.** [Loading as one transaction](../loading-a-file-again.md). Any result from a file refuses a row that is not dated after it, whatever the names.

**Test.** `cases/files/files_of_earlier_releases_count_once.py`.
