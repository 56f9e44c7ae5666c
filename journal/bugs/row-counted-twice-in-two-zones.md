# A timed row counted twice in two zones

**Who found it.** A model that tested b026280d.

**How it showed.** Two tablets in different zones loaded one file, and its value counted twice.

**Cause.** Copies by a row mark needed the same `at`, and nothing recorded which offset a tablet had assumed.

**Fix.** The run states that offset, and laws 5 [go by the local time](../rows-read-in-two-ways.md). Two earlier rules were undone.

**Test.** `hourly_rows_count_once_each_when_zones_an_hour_apart_load_them`, and `cases/files/timed_row_counts_once_in_two_zones.py`.

**Cost.** 32 bytes for each such run. A row that an earlier release loaded states no offset, and still counts beside another zone's.
