# A requirement lost its unit

**Who found it.** A model that tested b026280d. Another found more of the kind in the first fix.

**How it showed.** 0.004 in passed `0.05 MAX (mm)`, and 60 HRB passed `HRC 58-62`. DFQ and QIF dropped the unit of any limits in words.

**Cause.** A unit was sought only after a digit, and only among the few that the laws know.

**Fix.** All words of a requirement or a name are searched, for more units. Two that differ refuse the file.

**Test.** `accounted.rs` in the tests of `twinlaw-files`.

**Cost.** A plan now has units such as `Nm`, which the laws compare exactly. A value in `N·m` is then a finding.
