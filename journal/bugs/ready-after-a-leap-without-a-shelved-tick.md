# A plant is ready after a leap, without a tick that its keeper has shelved

**Open.** Seed 7702642 of the simulator's theme `eras` found it, at `99f11e50`.

Both plants of a fleet of two lose their disks within 72 ms. The keeper is put back to a state that has the other's ticks 1 and 2 in its log, and tick 5 beyond a gap. The other plant is wiped.
No plant has ticks 3 and 4, so that plant starts without tick 5, which the check excuses.

The plant then goes on from an era, which has ticks 3 and 4. It is ready again after 35 ms, before its keeper has those ticks and can admit the fifth. So it answers without an order that it had acknowledged, although that order can now be had.
This is read from the trace. A start should probably wait for a tick of its own that a keeper names, once it holds all that comes before.

## Other seeds of that sweep

Three more of its first 5,300 seeds failed.

- In 7700779, a clone of a plant never goes on from the latest era, so the fleet does not converge. It is not traced.
- In 7703509 and 7705332, a plant adopts entries between a dry run and its comparison with the real order. That is a gap in the check, which should skip exactly those comparisons.
