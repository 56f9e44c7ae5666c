# An instrument's code for no reading passed

- **Found by:** A model that tested clients.
- **How it showed:** `9.91E+37` passed `1.2 MIN`, and -1 passed `Ra 1.6`.
- **Cause:** Both were taken for values.
- **Fix:** A value of 1E+37 or more that its row does not fail becomes an `unreadable-value` flag. A negative `Ra` or `Rz` fails. A maker's own code that could be a real value, such as 99999, cannot be told from one.
- **Test:** [instruments_overload_passes_a_minimum](../../cases/files/instruments_overload_passes_a_minimum.py). It was marked as failing, and now passes.
- **Cost:** None known.
