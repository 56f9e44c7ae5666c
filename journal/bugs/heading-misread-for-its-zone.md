# A heading's zone or order was misread

- **Found by:** A model that tested the fixes of the readers.
- **How it showed:** `Date Added (MM/DD/YYYY)` was read day first, `UTC Time` as local, and a local `Time` beside a stamp in UTC as hours early.
- **Cause:** [One fix](zone-in-a-heading.md) sought `dd` and `mm` anywhere, and a zone only at the end. [Another](time-column-drops-an-offset.md) compared the two times on the wrong day.
- **Fix:** The order's letters must stand together, and the zone may be any word. A `Time` within ten minutes of the stamp, by the machine's zone, only repeats it.
- **Test:** [word_in_a_heading_swaps_day_and_month](../../cases/files/word_in_a_heading_swaps_day_and_month.py), [zone_before_a_headings_noun_is_dropped](../../cases/files/zone_before_a_headings_noun_is_dropped.py), [local_time_beside_a_utc_stamp_is_hours_early](../../cases/files/local_time_beside_a_utc_stamp_is_hours_early.py). Each failed before the fix.
- **Cost:** None known.
