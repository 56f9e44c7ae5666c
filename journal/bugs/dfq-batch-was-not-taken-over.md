# A DFQ batch that was left off escaped its recall

**Who found it.** A model that tested b026280d.

**How it showed.** Only the first line of values gave the batch. The lot's recall held only the first part.

**Cause.** Only the time and the gauge were taken over, and not from an empty field.

**Fix.** A line of values also takes over the batch, the cavity and the machine. A keyed value with none needs `--blank-field`. That Q-DAS takes these over is from memory: one search did not find its manual. If it does not, a recall holds too many parts.

**Test.** `nothing_dropped.rs` in the tests of `twinlaw-files`.

**Cost.** Some keyed files need an option.
