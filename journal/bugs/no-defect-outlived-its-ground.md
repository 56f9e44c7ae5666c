# A `no-defect` outlived the value that it rested on

- **Found by:** A model that tested b026280d.
- **How it showed:** A value failed on G-2, passed on G-1, and was disposed of as `no-defect`. After a recall of G-1 the part stayed released, with only the failing value.
- **Cause:** Any counting value of the same sample replaced a voided one.
- **Fix:** Under laws 5 that characteristic is unmeasured. History does not say what a disposition rested on, so the safe answer is taken. A new value or a `use-as-is` ends it.
- **Test:** `a_failure_that_was_no_defect_does_not_replace…` in `crates/laws/tests/laws/recalls.rs`. The model of the laws, the verifier and the outside check have the rule too.
- **Cost:** Such released parts become escapes at the upgrade. A status of a lane with voided gauges passes over its dispositions.
