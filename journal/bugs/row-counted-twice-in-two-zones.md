# A timed row counted twice in two zones

**Who found it.** A model that tested b026280d.

**How it showed.** Two tablets in different zones loaded one file, and its value counted twice.

**Cause.** Copies by a row mark needed the same `at`. The mark of a flag, or of a value with further values, has the instant in its hash.

**Fix.** Laws 5 [go by the local time](../rows-read-in-two-ways.md).

**Test.** `hourly_rows_count_once_each_when_zones_an_hour_apart_load_them`, and the three tests after it.

**Cost.** A recall spares such a row only if it is older in both zones.
