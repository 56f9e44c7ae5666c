# A row that was read in two ways

**Built and undone.** Its tester found that failures vanished, which is worse than a row that counts twice. In one zone, `08:00` met a later `09:00+01:00`, whose UTC it equals.
Links by line and by mark made a chain through three samples of a log that had lost a row. And an earlier release's copy hid the wrong revision of a row. Those cases
are in `cases/known/`, from `zoned_row_merges_with_an_earlier_plain_one.py` on, and any third try must pass them. It could link a time that names its zone only by its instant, and drop the link by line.

**Problem.** One timed row gets another instant in another zone, and another mark from a release that reads more of it. It must still count once, and equal rows an hour apart must stay apart.

| option | verdict |
| --- | --- |
| Join rows with one instant or one text of their time | Built and [undone](bugs/two-zones-merged-different-rows.md): the chain ran through an hourly log. |
| The text alone | It parts `02.03.2026` from `2026-03-02`. |
| Hash the local time into the mark | Each flag and each value of two gauges that b026280d loaded outside UTC would count twice with a new load. |
| Parse the whole date in the laws | The order of its fields depends on the rest of the file. |
| **Take only the hour and minute from the text, and the day from `at`** | That gives the offset, and so the local time, in a few lines of either language. |

Every link needs one local time, so no chain leaves it. A link by the line of the file covers the rows whose marks differ, and needs two manners of reading, so one tablet's files never meet in that way.
A time that names its zone keeps its instant, or the two `02:30` of the night when clocks go back would be one.

A corrected load would be a copy of the row that it withdraws. So the tablet gives no mark to a row that it holds in another reading.

**Cost.** The fold and the sieve read the `source` of each marked row, and the fold keeps 40 bytes for it. A lane with two offsets, as across a change of the clocks, or with rows from before and after the upgrade, is not sifted.
A row that one file dates with its offset and another without is no longer a copy outside UTC. A flag or a value of two gauges still counts twice if both its zone and its line differ.
