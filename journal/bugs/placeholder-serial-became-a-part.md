# A placeholder for a serial became a part

**Found by** a tester, a model.

**How it showed.** A failing QIF or DFQ file with the serial `N/A` or 0 was saved under that name, and the real piece was released.

**Cause.** Only the CSV reader knew the placeholders.

**Fix.** They are no serial in any format, so the file needs `--part`.

**Test.** `releases::a_placeholder_in_qif_or_dfq_is_no_serial`.

**Cost.** A DFQ piece whose serial really is 0 needs `--part`.

CSV still took `0` and `TBD` for serials. Now a placeholder that would name a part refuses a file of any format. `0` is a serial if the file also has `1`.
