# Handing orders over before the count changes

**Problem.** Majorities of two different lists need not overlap. Models that tested b026280d got a release over an answered hold through each kind of change.

**Design.** As in raft's joint consensus, a change is first announced, and a release then has to meet every majority with or without the plant. Joining plants were
already treated so, and leaving ones now share that formula. `Membership::hand_over` completes a change once the orders are where the next majority will look.

| option | why not |
| --- | --- |
| Use the echoes of releases to learn who has caught up | They count ticks that wait only in memory, and a starting plant gives none, though it may be the one that must retire another. |
| Use the census | It takes a shelved tick for held, whatever gap lies before it. |
| Demand that over half of the old plants save a departure | Half already meets each majority. The survivor of two plants could otherwise never release after revoking the other. |
| Stop counting any plant that has forked | Every restore forks, for good. |
| Have a doubted clone ask every 2 s whether its twin is gone | Tried. The simulator found that traffic never died down. The witness now answers again when that changes. |

A hold is not committed by a majority, so one that is taken during a change is sure to be met only if over half have it both with and without that plant.

**A changed test.** Where over half of the plants have left, the simulator's operator now retires a revoked plant too, as the manual says. Seed 82 had demanded a release from one plant of three
that had revoked the other two, which is the bug.

The set-up of the end-to-end tests in `roaming.rs`, and of `a_suffix_travels_as_a_file`, relied on a second plant founding a fleet unasked. It now gives that plant `--start-alone`.

**Not mended.** Release 0.2.0-dev did not record which retirements had a majority. Two plants that closed three others have the same bytes as two that retired three running plants while cut off.
So a returning plant still makes them count again, until `retire --force`.
