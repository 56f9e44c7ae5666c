# A table of long flags was held in memory

- **Found by:** A model that tested b026280d.
- **How it showed:** A findings table over 10,000 parts of 64 KiB took over 1 GB.
- **Cause:** A step was sized by its entries alone.
- **Fix:** Each 256 bytes of a lane count as an entry, if that makes more.
- **Test:** `cases/limits/table_of_long_flags_is_held_in_memory.py`.
- **Cost:** None for ordinary parts.
