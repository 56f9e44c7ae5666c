# Zones, notes and units in a table were misread

**Found by** a tester, a model.

**How it showed.** `Position 0.20/0.10` became the limits 0.10 to 0.20. A plan's note `(3)` made its line optional, and its note `10.05 MAX` was dropped. A value in a report of inches took the millimetres of its limits. A planned `Runout 0.05` passed -0.30. The span `13:00-15:30` was a time with an offset.

**Cause.** Each text was read by its form alone, whatever its column or its row said.

**Fix.** Two widths beside a zone's name cannot be read. A bracket beside a requirement or in a remark is no reference. A plan is refused if a note narrows its limits, and a bare value if two lengths meet. A CSV plan's zone has a lower limit too. A QIF zone has none, since its values have no sign. A bare time with what may be an end is refused.

**Test.** `a_composite_tolerance_is_no_range`, and its neighbours in `understood.rs`.

**Cost.** Such files need columns of limits, a unit or `--ignore`.

Three more of the kind now refuse the file: a `Required` of 0 with no 1, which may be a count; a serial such as `S1, S2`; and a failing DFQ value that is marked as empty. The last three tests in `understood.rs` show them.
