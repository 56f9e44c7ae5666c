# A timed row counted twice in two zones

**Who found it.** A model that tested b026280d.

**How it showed.** Two tablets in different zones loaded one file, and its value counted twice.

**Cause.** Copies by a row mark needed the same `at`.

**Fix.** Under laws 5 the same text of a time will do. Marks are as they were, so loads by two releases are still copies.

**Test.** `a_row_counts_once_in_any_zone_and_spelling_and_is_as_late_as_its_latest_reading`.

**Cost.** A folded lane keeps one more key for each such row. A flag, and a value with further values, still count twice, since their marks have the instant.
