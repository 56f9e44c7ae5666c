# The check for two features with one name was both too strict and too lax

- **Found by:** A model that tested the fixes of the readers.
- **How it showed:** Its advice was refused for a limit that `--column` named. A report with comments gave no plan. Limits in a `Tolerance` as text, or beside `MM` for `mm`, passed for repeats.
- **Cause:** [The check](sizes-compared-as-text.md) and its advice knew only the usual headings, and compared units as text.
- **Fix:** A column may be named as a limit and as the feature. Comments part only rows with no sample. Units are compared by meaning, and a tolerance in words as text.
- **Test:** [advice_for_a_mapped_limit_is_a_dead_end](../../cases/files/advice_for_a_mapped_limit_is_a_dead_end.py), [plan_from_a_report_with_comments_is_refused](../../cases/files/plan_from_a_report_with_comments_is_refused.py), [other_limits_pass_for_a_repeat](../../cases/files/other_limits_pass_for_a_repeat.py). Each failed before the fix.
- **Cost:** None known.
