# A gauge that was saved as a number escaped its recall

- **Found by** a model, as a tester of clients.
- **How it showed.** Values with the gauge `1042.0`, `Mic No.1042` or `Mic [1042]` outlived the recall of 1042.
- **Cause.** Only lots were read without a spreadsheet's format, and a gauge's code was sought between too few signs.
- **Fix.** The value also rests on the bare number.
- **Test.** `a_recall_finds_a_gauge_by_its_bare_number`, in `crates/files/tests/files/resaved.rs`.
- **Cost.** One more patch for each such value.
