# A heading's time zone was dropped

- **Found by:** A model that tested clients.
- **How it showed:** `Timestamp (UTC)` was read as local time, hours late in the west. `Date (MM.DD.YYYY)` was read day first.
- **Cause:** Only the cell was read.
- **Fix:** A heading's `UTC` or `GMT`, with any offset, holds for cells that have none. Its order of day, month and year holds unless `--date-order` gives one.
- **Test:** [zone_in_a_heading_is_dropped](../../cases/files/zone_in_a_heading_is_dropped.py). Each failed before the fix.
- **Cost:** An earlier release gave such rows another instant.
