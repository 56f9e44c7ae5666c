# Two zones merged different rows

**Who found it.** A model that tested the fix in 1fbbf0d7.

**How it showed.** A log had equal failing values at 08:00, 09:00 and 10:00. Two tablets whose zones were an hour apart loaded it. The three rows became one finding, so one disposition released the part.

**Cause.** Laws 5 joined rows that had one instant or one written time, and then copies of copies. One tablet's 08:00 was the other's 09:00, so the chain ran through the log.

**Fix.** The rule is undone in the laws, the verifier and the manual. No release had it. To go by the written time alone would part `02.03.2026` from `2026-03-02`, and a new load from an earlier release's.

**Test.** `hourly_rows_count_once_each_when_zones_an_hour_apart_load_them`.

**Cost.** A row that two zones load counted twice again, until [a third rule](../rows-read-in-two-ways.md).
