# The sign of a limit was dropped

- **Found by** a model, as a tester of clients.
- **How it showed.** `?0.5`, `=0.5` and `≦0.5` were requirements with no limit, and the heading `Actual (≤0.5)` was the fifth reading.
- **Cause.** Unknown words made a bare number doubtful, but unknown signs did not. A heading lost all its signs before its number was read.
- **Fix.** A nominal may have only listed signs, and a heading with a number keeps any that is no punctuation. `≦` and `⩽` are read as `≤`.
- **Test.** `a_number_in_a_heading_counts_readings_only_if_it_is_plain` and `a_sign_before_a_requirements_number_is_read_or_refused`, in `crates/files/tests/files/resaved.rs`.
- **Cost.** Such files are refused.
