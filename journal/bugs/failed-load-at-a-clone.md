# A failed load, and then a clone

**Open.** Of 10,000 new seeds at 3582d457, seed 930009193 fails P8 with "a patch of call 1 on P1 was saved twice".

A tablet's load fails on a failing disk. The tablet is then cloned, and loads the log again. A failed call may stay on the disk until the next write, so the clone probably has the first copy of the row.
The check allows that second copy for a keyed call, in `on_tablet_cloned`, but not for a load. The row has a time, so the laws should count its two copies once.

That is read from the trace. Nobody has confirmed that the row counts once, and the check is unchanged.
