# A part that joined a list waited for a deferred shift

**Found by** a model, as what [an earlier fix](grown-list-gets-no-holds.md) had left.

**How it showed.** A tablet showed a shift on one part. The plant had that shift only on its shelf, for a cause in a third part. The tablet added another of the shift's parts, and saw no hold on it until an operator acted.

**Cause.** An answer had only runs of the log, and the lane without the shift's run would have shown half of the shift.

**Fix.** The answer ends with those runs from the shelf, each with its proof. The tablet is then as it would be had it always followed both parts. The plant notes that the tablet is ahead in those lanes, for when the list grows again.

**Test.** `a_part_that_joins_a_list_comes_with_its_run_of_a_deferred_shift_that_the_tablet_shows`, in the simulator's `delivery/between_tablets.rs`. Seeded runs no longer excuse that wait.
`only_the_parts_that_a_deferred_shift_writes_to_wait` demanded it, and now adds the part whose run lacks its parent.

**Cost.** The tablet's later patches on that part build on the shift, and wait with it at the plant, as its patches on the first part do. The runs are held in memory, so past 48 MiB, or 4 MiB in one run, the part waits as before.

**What stays.** If the run for the joining part lacks a cause, no tablet can admit it, and the lane without it is half of the shift. `cases/stranded/joined_part_waits_for_an_operator.py` shows that.
If the plant has only a loose run, a shift that also wrote to the joining part looks the same as one that did not.
