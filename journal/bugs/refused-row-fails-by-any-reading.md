# A refused file stopped no part whose value fails however the file is meant

- **Found by:** A model that tested clients.
- **How it showed:** 10.5 raised no flag against limits that were written `9.9 mm`, swapped, as offsets or as a bare tolerance. Nor did `10.5*`.
- **Cause:** One error in a row dropped all its values or limits.
- **Fix:** Each cell is read by itself. A value is flagged if it is outside each reading of the limits.
- **Test:** [refused_file_misses_failures_by_any_reading](../../cases/files/refused_file_misses_failures_by_any_reading.py). Each failed before the fix.
- **Cost:** Limits in another unit than the value can raise a flag, which ends when the mended file is loaded.
