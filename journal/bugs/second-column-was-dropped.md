# A second column for one field was dropped

**How it showed.** With `--column value=First --column value=Second`, only the first was read, and a failing second reading released its part. The same held for limits,
units and extremes. A column `Measured` was passed over in silence as soon as `--column value=` named another.

**Cause.** Only one call of `take` at a time was checked for two columns, and a row read a field's first column. Displaced headings were marked as ignored.

**Fix.** Several columns of values are readings of one row, which also lets `Measured 1` to `Measured 3` load. Several columns of the part make one name. A second column
for any other field is refused, and so is a displaced one that holds anything. A QIF measurement with two elements for one value is refused too.

**Choices.** A row's fail goes to each of its readings, since the sheet does not say which one it meant. An empty cell before a filled reading is flagged. Empty cells at the end
are not: a column is made for the whole table, so a check with one reading would be flagged in every such sheet.

**What went wrong.** The first form took a reading's sample from the order of the columns. A variant of a sheet with its columns shuffled showed it: a later sheet with only
`Measured 2` would have answered the rework of the first reading. The heading's number is now the sample.

**Tests.** `columns.rs` in the tests of `twinlaw-files`.
