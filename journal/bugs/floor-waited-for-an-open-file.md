# A repeated call kept a quiet plant over its budget

A model that tested `f2223b22` found it. The plant stayed at 44 MiB of 32, though eras had all of its log.

**Cause.** Its floor had to pass two copies of a call together, and the later was in the open file. Only more history would close that file, checkpoint it and archive its end.

**Fix.** A plant whose floor waits for such a twin closes the file, takes a checkpoint, and asks for an era.

**Test.** `cases/archive/repeated_call_keeps_a_plant_over_its_budget.py`. The simulator no longer excuses such a floor.

**Cost.** One small file and one small era each time.
