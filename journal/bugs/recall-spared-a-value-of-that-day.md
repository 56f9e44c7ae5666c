# A recall spared a value of that very day

**Who found it.** A model that tested b026280d. Another found more of the kind in the first fix.

**How it showed.** `recall --since` spared values with a bare date, those of a job that spanned that time, and a night shift's rows after midnight.

**Cause.** A value had only the earliest instant that its file could mean.

**Fix.** Its run also has a span mark, and laws 5 spare it only if the whole span is earlier.

**Test.** `spans.rs` in the tests of `twinlaw-files`.

**Cost.** 32 bytes for a run with gauges and a span, and a new run where the span changes. Values that earlier releases loaded [get a span from their source](recall-spared-an-earlier-releases-bare-date.md).
