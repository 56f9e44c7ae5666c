# Two features with one name passed for one

- **Found by:** A model that tested clients.
- **How it showed:** `plan` made one line of a front and a rear bore. A value of the 20 mm diameter answered the rework of the 10 mm one.
- **Cause:** Only some columns told rows of one name apart.
- **Fix:** A plan with no results refuses a name that comes again, except in a doubled row. Results refuse one name with two nominals or lower limits. Results that differ only in `No.` or a title are still numbered, since `No.` usually counts rows. [A later load checks those](other-features-value-answered-a-rework.md).
- **Test:** `cases/files/plan_merges_rows_of_two_features.py`, and `rows_of_one_name_and_two_sizes_are_refused`
- **Cost:** Such files need a name for each feature, or `--column`.
