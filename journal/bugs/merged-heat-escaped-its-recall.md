# A merged heat escaped its recall

**Who found it.** A model that tested b026280d.

**How it showed.** One cell of a heat was merged over three parts. The recall held the first.

**Cause.** Only the fields that a plan demands were watched for empty cells and dittos.

**Fix.** So are those that a recall seeks.

**Test.** `nothing_dropped.rs` in the tests of `twinlaw-files`.

**Cost.** A sheet in which some part has no heat needs `--blank-field none`, or `N/A`.
