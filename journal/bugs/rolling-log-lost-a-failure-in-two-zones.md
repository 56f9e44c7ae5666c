# A rolling log lost a failure in two zones

**Who found it.** A model that tested [the rule for two zones](../rows-read-in-two-ways.md), which brought this bug.

**How it showed.** One tablet loaded equal failures at 08:00 and 08:30. Another, an hour east, loaded 08:30 and 09:00. The three rows were two findings.

**Cause.** The rows at 08:30 met by their local time, and the other two still met by their instant.

**Fix.** Once two zones have read any row of a lane, all its rows with a zone mark go by their local times alone.

**Test.** `a_log_that_drops_its_oldest_row_between_two_zones_keeps_each_failure`.

**Cost.** In such a lane, one row that two exports give in two local times counts twice.
