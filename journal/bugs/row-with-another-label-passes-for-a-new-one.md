# A row with another label passes for a new one

**Found by** a tester, a model.

**How it showed.** A sheet with no times of day grew, and its page count, shift or inspector changed. `--only-new` saved its old rows again. And `--replace` of a sheet with a mended work order
brought back values that had been voided or withdrawn. In both, a part was released on a value that had been struck.

**Cause.** A row's author and fields are part of what makes it equal to a recorded one. With no time of day, `Restated::by` doubts only a row that gains a field. A replacement does not ask whether the row that it replaces was struck.

**Fix.** `--only-new` refuses an untimed row that differs from a recorded one only in its labels, unless it fails. `--replace` refuses a row that may be a voided, withdrawn or corrected value with
another label, gauge, limit or time. It also withdraws no voided value, since that ended the demand to measure its sample again.

To leave such a row out was considered. The part would then lack a mended heat, and that heat's recall would miss it.

**Test.** `only_new_does_not_double_an_untimed_row_below_a_changed_label`, `it_brings_back_no_struck_value_with_a_mended_label_gauge_or_time`
and `a_voided_sample_stays_unmeasured_when_its_row_is_taken_out_and_put_back`.

**Cost.** A sheet whose head changes needs `--replace`, and its struck rows must first be taken out.

**What stays.** A tablet that has not heard of the void saves the row anew. It holds the same bytes as if there were no void, and a refusal until a sync would still miss a void that comes
a moment later. [The plant now holds such a part](../struck-values.md).
