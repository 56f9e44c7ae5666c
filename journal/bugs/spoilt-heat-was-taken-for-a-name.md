# A heat that a spreadsheet had spoilt was taken for a name

**Who found it.** A model that tested b026280d.

**How it showed.** `2.02601E+11` and `#REF!` loaded as heats, and `#N/A` as a gauge.

**Cause.** Only serials were checked, and only for rounding.

**Fix.** One check covers serials, gauges and each field that a plan or a recall goes by.

**Test.** `nothing_dropped.rs` in the tests of `twinlaw-files`.

**Cost.** No such name may start with `=` or an apostrophe.
