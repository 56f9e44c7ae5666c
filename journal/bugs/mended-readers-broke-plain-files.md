# Mends of the readers broke plain files

- **Found by** a model that tried to break those mends.
- **How it showed.** `Micrometer QC/MIC/07` no longer rested on its code, so that code's recall missed it. A range of lots with 70,000 zeros panicked. Five plain sheets were refused, such as one with the name `#10-32 thread present?`.
- **Cause.** The finer split of a gauge's name replaced the old one. A range took any width. The new doubts were wider than their causes.
- **Fix.** A value rests on the codes of both splits, and a range's width has a limit. Thousands are doubted only beside a whole number in the same row, and a spreadsheet's error has no space.
  The same tester's further instances are read too: a lost sign in a name, a tick under `No` before `Yes`, and a refused failure in a row that slipped.
  A second tester found that three of these went too far. So thousands are doubted within a characteristic, an `X` is never a row's letter, and the size in `Ring 125.00 No.1042` hides no number.
- **Test.** The tests of `resaved.rs` and `skimmed.rs` have each of these files.
- **Cost.** `QA/1042` is also voided by a recall of `1042`.
