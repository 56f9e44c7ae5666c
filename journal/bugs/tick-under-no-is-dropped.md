# A tick under `No` was dropped

- **Found by** a model, as a tester of clients.
- **How it showed.** A form that ended with `Conforms:,Yes,,No,X` left its part free for release.
- **Cause.** `No` was always a row's number, whatever stood under it.
- **Fix.** What stands under or beside `No` must have a digit. Straight after `Yes` or `OK`, the column is not known at all.
- **Test.** `a_tick_for_no_is_not_taken_for_a_rows_number`, in `crates/files/tests/files/resaved.rs`.
- **Cost.** Rows that are numbered with letters need `--ignore No`.
