# Form 3 passed a failure, and left out a value

- **Found by:** A model that tested b026280d.
- **How it showed:** Two dispositions that replaced each other hid their finding, and the result read `pass`. A rework of a value with no sample also hid the earlier values with none.
- **Cause:** The form worked out from the trail which dispositions stand. It also took values with no sample to be of one feature.
- **Fix:** `/v1/values` gives the standing dispositions from the fold. With no sample, only the reworked value is left out.
- **Test:** The last three tests of `crates/files/tests/files/form3.rs`, one of them over seeded histories.
- **Cost:** None.
