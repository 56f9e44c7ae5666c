# A `Time` column took the place of a timestamp with an offset

- **Found by:** A model that tested clients.
- **How it showed:** A row with `14:00:30+09:00` and the `Time` `14:00:30` was dated nine hours late, and answered an earlier rework.
- **Cause:** The fix that let a row's `Time` date it compared times of day without their offsets.
- **Fix:** A `Time` beside such a stamp is in the stamp's zone, unless it repeats the stamp in the machine's own. The two are compared as instants.
- **Test:** [time_column_drops_a_timestamps_offset](../../cases/files/time_column_drops_a_timestamps_offset.py). Each failed before the fix.
- **Cost:** None known.
