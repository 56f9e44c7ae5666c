# Corners of QIF, DFQ and Form 3 were passed over

**Found by** a tester, a model, as leads.

**How it showed.** A QIF plan dropped a nominal with no item. Results with no `FileUnits` took the unit of their plan's file. A DFQ value could cite a catalogue's `scrap` unheard, and K2076 gave values a time of day. Form 3 named no recalled gauge, and had no status for a part with no rows.

**Cause.** Nothing read those places.

**Fix.** The first three refuse the file. The unit does so only for a value that the machine has not judged. K2076 gives only its day, since it may be the start of the test or the setting of the gauge. Form 3 has a row for the whole part in both cases.

**Test.** `a_plan_drops_no_nominal` and its neighbours in `understood.rs`, and the last test in `form3.rs`.

**Cost.** Two more names for `--ignore`.

**What was left.** Where no file has units, values have none, as in a sheet.

Form 3 also gave no remark where the voided value had no sample, since the reading lists only named ones. It now finds that value in the trail. The test is `a_voided_value_with_no_sample_is_not_hidden_by_its_repeat`.
