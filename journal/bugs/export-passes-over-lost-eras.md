# `archive export` passed over eras that were lost

A model found it as a tester. An archive had lost its newest objects and kept their certificates. An export from it exited 0, and replayed to an older reading.

**Cause.** The command fell back to the last era that it could read, and said so only in a line that a script does not see.

**Fix.** It now fails, unless it is given `--accept-loss`. The test is `cases/archive/export_passes_over_lost_eras.py`.

**Cost.** An archive to which `b026280d` gave certificates ahead of their eras needs that option too, if it is the only one left.
