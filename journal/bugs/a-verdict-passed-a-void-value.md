# A verdict passed a value that did not count

- **Found by:** A model that tested b026280d.
- **How it showed:** A value with a recalled further gauge got `pass`. So did the companion of a void value, and a withdrawn value in a repeated call.
- **Cause:** Verdicts judged each patch alone, before it was folded, by a second copy of the rules.
- **Fix:** A call's patches are folded, the lane gets the voids that the tablet's recalls call for, and the examiner of the laws then gives each verdict. Only `early` still comes from the warning.
- **Test:** `a_value_and_its_companion_are_void…` in `crates/runtime/tests/replica/lots.rs`, and the seeded `…each_verdict_is_the_readings` of the laws. That test now asks after the value is recorded, and asserts the same.
- **Cost:** A call on a lane that nobody has read now folds its own patches, though still none of the lane's others.
