# A listing's cursor outlived a tablet's restore

**Found by** a tester, a model.

**How it showed.** A listing showed a part as released on an unsealed value. After a restore the part was an escape, and the feed from the listing's cursor never said so.

**Cause.** A listing made its own cursor, from the log's position. Three earlier fixes had mended only the cursors that the feed makes.

**Fix.** One function makes both.

**Test.** `cases/feed/listings_cursor_outlives_a_restore.py`.

**Cost.** A tablet with unsealed patches saves one note at the first listing after a start.
