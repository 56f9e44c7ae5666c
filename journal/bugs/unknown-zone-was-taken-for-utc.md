# An unknown time zone was taken for UTC

**Who found it.** A model that tested b026280d.

**How it showed.** With no data for its zone, a machine dated a recalled value after the recall's end.

**Cause.** The library's `TimeZone::system` turns each failure into UTC.

**Fix.** A zone that is named and cannot be read refuses each time that has no offset.

**Test.** `a_zone_that_cannot_be_read_refuses_only_a_time_that_needs_it`.

**Cost.** Such a machine needs `--utc-offset`.
