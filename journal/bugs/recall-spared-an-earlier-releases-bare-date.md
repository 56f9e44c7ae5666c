# A recall spared a bare date that an earlier release had loaded

**Who found it.** A model that tested the span marks.

**How it showed.** b026280d loaded a value dated `2026-03-01`. After the upgrade, a recall since 06:00 of that day left its part released.

**Cause.** That release wrote no span, so the value seemed to be from midnight. The same held for a job's start, a form's date and a night shift.

**Fix.** Laws 5 work out a span from the time that the value's `source` quotes. To spare none of those values would have been simpler, but would turn years of released parts into escapes.

**Test.** `a_value_that_an_earlier_release_loaded_has_the_span_that_its_source_shows`, and the verifier's `test_written_times.py`.

**Cost.** The span is up to two days too long, and longer if the order of two dates' fields is in doubt. A lane with such values and such a void is not sifted.
The source does not say that a time was a start, so a job with no stated end counts as lasting 25 hours.
