# Rows of one name were told apart by only two of their limits, as text

- **Found by:** A model that tested clients.
- **How it showed:** A face with flatness 0.2 answered the rework of one with 0.05. Nominals of `10.0` and `10.00` refused a sound file. A plan from a report merged `hole A` and `hole B`.
- **Cause:** The check read the cells of `Nominal` and `Lower` alone, and spared a plan's rows that had results.
- **Fix:** It compares the nominal, both limits and each tolerance as numbers, among rows of one unit. In a plan from a report, a sample in words or a comment tells features apart.
- **Test:** [looser_zones_value_answers_a_rework](../../cases/files/looser_zones_value_answers_a_rework.py), [repeats_with_limits_in_other_digits_are_refused](../../cases/files/repeats_with_limits_in_other_digits_are_refused.py), [plan_from_a_report_merges_two_features](../../cases/files/plan_from_a_report_merges_two_features.py). Each failed before the fix.
- **Cost:** A log in which one part's limits changed between two rows needs `--column feature=`.
