# A full log pipe stopped a plant

A model found it, as the tester `reports`. Once nothing read its standard error, a plant took no more orders or history, and `/health`
stayed 200.

**Cause.** Each thread wrote its own log lines, the core too. `/health` looked only at whether the plant had caught up.

**Fix.** Lines go to a queue of 4 MiB, which one thread writes out. Past that they are dropped, and their count is logged later. A stop or a
panic waits 3 s for the queue, and the last words after a bus error are left out if the pipe is full. `/health` is 503 while one turn of the
core has lasted 5 s.

**Test.** `lines_that_nobody_reads_hold_nobody_up_and_are_bounded`, `a_core_that_is_stuck_does_not_count_as_running`, and the case itself.

**Cost.** A line now reaches the log a moment after its event, so `kill -9` can lose the last few. One test that read the log at once now
waits for the line.
