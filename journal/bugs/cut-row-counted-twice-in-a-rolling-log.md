# A cut row counted twice in a rolling log

- **Found by** the model that fixed it for a growing log.
- **How it showed.** A log was loaded while its last row ended in `2026-03-1`, and again when that row was whole and the oldest was gone. The value counted twice.
- **Cause.** The earlier rule needed the loaded text.
- **Fix.** A row refuses its file if that lacks a recorded equal value whose written time is the start of the row's. `--replace` settles it.
- **Test.** `a_row_that_was_cut_inside_its_date_is_known_after_its_log_has_dropped_a_row`.
- **Cost.** That refusal. `--replace` also withdraws the rows that the log has dropped, on the parts that it still names.
