# A value counted after its file called it invalid

- **Found by** a model, as a lead with no test.
- **How it showed.** A later save gave a DFQ value the attribute 290. The reload saved a flag, and the value went on counting.
- **Cause.** A flag was compared only with equal flags.
- **Fix.** A flag for an invalid or unreadable value refuses its file, if that lacks a recorded value of its characteristic and time. `--replace` withdraws that value.
- **Test.** `a_value_that_a_later_save_calls_invalid_refuses_its_file_until_that_replaces_it`.
- **Cost.** An undated retest whose value is unreadable now needs `--again`, as any undated retest does.
