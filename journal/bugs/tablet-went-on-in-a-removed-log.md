# A tablet went on in a log whose files had been removed

**Found by** the simulator, in seed 61000546 of `budgets` at `210a56ac`.

**How it showed.** A tablet let go of old history, and its new log had no file. So it had lost all that it meant to keep, which includes sealed patches that no plant has.

**Cause.** The files of the new log were gone before it took the old one's place, and writes to their open handles still succeeded. In the seed, a job of the killed process probably removed them as it was dropped.
At a real tablet it takes a person or a program that clears `successor.*` from a full disk.

**Fix.** The change of logs first checks that each file is there. If not, the tablet keeps its log and tries again.

**Test.** `budgets::gaps::it_keeps_its_log_if_the_files_of_the_next_one_are_removed`, in the simulator.

**Cost.** One listing of the folder at each change of logs.
