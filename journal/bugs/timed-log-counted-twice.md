# The old rows of a timed log counted twice

**Symptom.** One tablet loaded a log. Another, which had not heard of that, loaded it after it had grown. The old rows then counted twice, so a withdrawn
value came back and a closed finding opened again.

**Cause.** Copies were found by their call and their place in it, and a load's call is named by its whole text. One more row renamed every row.

**Fix.** A row with its own time of day has a *row mark* in each of its patches: a hash of what the row says. Laws 4 take patches with one mark, time and value for copies, and
let ties go by marks too. Equal rows take the first marks of one sequence that their part lacks, so three equal rows count three times in any version.

| option | why not |
| --- | --- |
| Naming a log by its first row, or each part's rows by their first | It covers only a log that grows at its end. Logs are also written newest first, sorted, and cut to their last days. |
| A call mark for each row | It needs a run for each row, and a run's header is several times as large as a row. |
| Letting the laws compare contents, with no new field | The laws cannot tell a sample that the file states from one that is only a row's place among its repeats, which changes between versions. To ignore samples would take two holes that fail in one minute for one. |

**What it costs.** [Little](../row-marks.md), but for rows with further values. Patches from the API are unchanged.
A retest that restates a row's value and its time of day now counts as that row if its tablet does not hold the row. A tablet that holds it still refuses the file, and `--again` saves it with no mark.

**Tests.** `runtime/tests/replica/loading/other_tablets.rs`, the vector `grown-log`, and the simulator's `loads` with the planted fault `loading-rows-with-no-marks`.
