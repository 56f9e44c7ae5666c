# A heading that a spreadsheet spoilt was dropped

- **Found by** a model, as a tester of clients.
- **How it showed.** With `#NAME?` in place of `-Tol`, a plan and its results lost their lower limit, and a part under size was released.
- **Cause.** The heading was read as `no name`, and `No` is a column that does not matter.
- **Fix.** A spreadsheet's error is no known heading or label. In a characteristic or a requirement it refuses the file too.
- **Test.** `a_heading_that_a_spreadsheet_spoilt_refuses_the_file`, in `crates/files/tests/files/resaved.rs`.
- **Cost.** Such files are refused.
