# An entry's page was green for a part that the tablet had dropped

**Found by** a model that used the pages.

**Cause.** Only the latest reading carried the note that the part is not followed. The reading at an entry was fetched apart, and so was drawn as followed.

**Fix.** The note goes on whichever reading is drawn.

**Test.** "an entry's page is never green at a tablet that no longer follows the part" in `pages.test.js`.
