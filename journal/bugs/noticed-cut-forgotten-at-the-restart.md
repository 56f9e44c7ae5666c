# A cut that a plant had noticed was forgotten at its restart

A model that tested the fixes found it. An earlier copy of a running plant's last log file was copied over it. The plant failed a call and restarted, but reported no loss.

**Cause.** The copy's head agreed with the copy's length, and the plant knew of the cut only in memory.

**Fix.** A plant that notices a cut writes the log's true end into the file's head again.

**Test.** `cases/disk/noticed_cut_is_forgotten_at_the_restart.py`.

**Cost.** None. A plant that is killed before it notices still cannot tell.
