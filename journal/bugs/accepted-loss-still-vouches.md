# A plant vouched after its loss was accepted

**Found by** the tester `t-starts2`, a model.

**How it showed.** An operator removed the `damaged-*` file before the plant had started again. The plant then vouched for ticks that it had lost.

**Cause.** That file was both the report to the operator and the only sign that the plant's word had to be taken back.

**Fix.** A loss from the log or shelf also leaves an `unheeded-*` file, which only the plant removes, once it has durably withdrawn its word.

**Test.** `keepers::a_keeper_that_lost_part_of_its_disk_does_not_count_as_heard_though_another_process_found_that`.

**Cost.** One more empty file for each loss.

**What else was tried.** Emptying the note when a store opens would miss a loss that a command finds later in its run.
