# A sheet that passed midnight was dated at its end

- **Found by:** A model that tested clients.
- **How it showed:** Below a stamp of 00:30, a `Time` of 23:30 was dated 00:30. So was a row whose merged `Time` cell was empty. Both answered earlier reworks.
- **Cause:** The earlier time of day won, on the stamp's day. An empty cell had no time at all.
- **Fix:** A `Time` that is 18 hours or more after the stamp beside it is of the day before. A row with no time is no later than the last `Time` above it.
- **Test:** [sheet_that_passes_midnight_is_dated_at_its_end](../../cases/files/sheet_that_passes_midnight_is_dated_at_its_end.py). Each failed before the fix.
- **Cost:** In a log that was stamped just after midnight when it was begun, rows of the late evening are dated a day early. They answer no rework of that day unless the label says that it is the start.
