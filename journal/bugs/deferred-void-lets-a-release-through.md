# A deferred void let a release through

**Found by** the tester `orders`, a model.

**How it showed.** A plant held a recall, and a deferred suffix with a part's void and a good value. It released the part on the recalled value, which
was the only one that it could read.

**Cause.** It looked for owed voids in the lane with its deferred runs, and judged the release on the lane without them.

**Fix.** It looks at the lane that the release is judged on, and then at the wider one.

**Test.** `a_void_that_is_only_deferred_does_not_count_as_written`, in the runtime's `gauges.rs`.

**Cost.** The lane may end up with the same void twice.
