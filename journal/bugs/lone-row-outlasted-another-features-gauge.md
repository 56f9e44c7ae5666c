# A lone row outlasted another feature's gauge

- **Found by** a model that tested [the refusal of such rows](other-features-value-answered-a-rework.md).
- **How it showed.** Row No. 2 was measured again, alone. The gauge of No. 1 was recalled afterwards, and the lone row made up for its value.
- **Cause.** The refusal went only by what the part lacked at the time of the load.
- **Fix.** It also refuses a row that lacks a gauge of the recorded value in its place.
- **Test.** `a_numbered_row_among_fewer_repeats_makes_up_for_no_other_rows_value`.
- **Cost.** That refusal. If No. 1 is later withdrawn or voided by its id alone, a lone row with its gauge stands in its place by the laws, and [the plant holds the part](../struck-values.md).
