# Limits passed for tolerances, and a percentage for a share

- **Found by** a model, as a tester of clients.
- **How it showed.** 10.1 and 9.9 under `Upper Tol` and `Lower Tol` allowed 0.1 to 20.1. `80%` met a lower limit of `0.95`.
- **Cause.** Only the reverse was doubted, tolerances under the headings of limits. A bare limit took its value's unit.
- **Fix.** Either is refused where the two readings judge a value differently, and the first always in a plan.
- **Test.** `limits_under_the_headings_of_tolerances_are_refused` and `a_value_in_percent_does_not_pass_a_bare_share`, in `crates/files/tests/files/resaved.rs`.
- **Cost.** A true `0.2 +0.3 -0.2` with no minus sign needs `--column`.
