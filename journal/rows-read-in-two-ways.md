# A row that was read in two ways

**Problem.** One timed row gets another instant in another zone, and another mark from a release that reads more of it. It must still count once, and no two failures may become one.

| option | verdict |
| --- | --- |
| Join rows with one instant or one text of their time | Built and [undone](bugs/two-zones-merged-different-rows.md): the chain ran through an hourly log. |
| The text alone | It parts `02.03.2026` from `2026-03-02`. |
| Hash the local time into the mark | Each flag and each value of two gauges that b026280d loaded outside UTC would count twice with a new load. |
| Guess the offset from the text's hour and minute, and link other marks by the file's line | Built and undone. In one zone, `08:00` met a later `09:00+01:00`. Links by line and by mark chained three samples of a log that had lost a row. And the earlier release's copy hid a wrong revision. |
| **The tablet writes down the offset that it assumed** | Chosen. |

Three things make the third rule narrower than the two that failed.

- It rests on a written fact, the zone mark. A time that names its zone has none, and nor has an earlier release's row. So a lane that one release loaded in one zone reads as under laws 4.
  That also protects a load which b026280d corrected with `--utc-offset` and `--replace`: a guessed offset would have withdrawn the correction with the wrong row.
- Each patch gets one key, and copies are the patches with that key. There are no links, and so no chains.
- Equal rows at one time pair off in their order, so three cracks stay three.

A misread value joins a fuller one only if the two have one instant and agree in all but the missing fields. The fuller copy stands, so its revision decides. A misread flag stays a finding of its own, which is the safe side.

A corrected load would be a copy of the row that it withdraws. So a tablet gives no mark to a row that it holds in another reading.

**Checked by** `verifier/tests/test_rereads.py`. It compares the findings of random logs with a plain count of their rows, and the two programs on random mixtures. 400 seeds of each passed.

**Cost.** A run of timed rows with no offset has 32 more bytes, and the fold keeps 24 for each marked row. A lane with two offsets, or with marked rows from before and after the upgrade, is not sifted.
Two exports that give one hourly log of equal values in two local times now count one row too many.

A sheet whose time is only in its head has no row marks, and [needs another rule](rows-that-count-twice.md).
