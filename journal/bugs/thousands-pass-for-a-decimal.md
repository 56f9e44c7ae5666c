# Thousands passed for a decimal

- **Found by** a model, as a tester of clients.
- **How it showed.** A load of 950 met `1,200 lbf MIN` in a DFQ description, and the limit `1.200` in a table with semicolons.
- **Cause.** Words in DFQ and QIF took any mark for a decimal one. A table took a point for one unless some cell had a comma.
- **Fix.** In words, such a number needs the mark of the file's values, or of a plain decimal beside it. A table with no plain decimal, and another separator than the comma,
  needs `--decimal` if one of its whole numbers lies nearer to the thousands. Refusing every `10.012` there would have refused plain files.
- **Test.** `thousands_do_not_pass_for_a_decimal`, in `crates/files/tests/files/resaved.rs`.
- **Cost.** Such files are refused. A table whose only number is `1.200` still means 1.2, since nothing in it says otherwise.
