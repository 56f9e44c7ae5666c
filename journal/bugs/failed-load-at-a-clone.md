# A failed load, and then a clone

Of 10,000 new seeds at 3582d457, seed 930009193 failed P8 with "a patch of call 1 on P1 was saved twice". The check was wrong.

A tablet's load fails on a failing disk. The tablet is then cloned, and loads the log again. A failed call may stay on the disk until the next write, so the clone has the first copy of the row, and the original saves a second.
No tablet can know of its clone. The check allowed that second copy for a keyed call, but not for a load.

The check now allows one more copy for each clone, of only those rows that no load had answered for. In return, every seed ends by counting each log's values at a plant, after the fleet has converged.
Before, they were counted only at random moments. In that seed, each row counts once.
