# Recalling a lot, recalling since a time, and dry runs

**Problem.** A bad heat could only be listed by reading every part, and a hold on that list missed whatever was still on a tablet. A gauge's recall had no lower bound, so one trial took the
escapes from 5,250 to 73,790, and nothing could say so beforehand. Options with no figures were set aside by reasoning.

## A lot's recall is one hold with the recall's id

It travels as [a gauge's recall](gauge-recalls.md) does: the same sweep, the same check before a release, and the same way back into `twinlaw/recalls` after a restore.

| what a plant writes in each lane | verdict |
| --- | --- |
| An ordinary hold | Two plants write two holds, and a late one undoes a person's lift. Nothing says which recall it was for. |
| Nothing: readings look at the recalls | A lane would no longer be read by itself, and no export would be whole. |
| **A hold whose id is the recall's** | All copies are one hold, so one lift answers them all, even those still to come. Statuses, escapes and lifts needed no new rule. |

An end lifts the holds. It could have only stopped new ones, but then whether a part is held would depend on when its tablet synced. So a bad lot's recall stays open for good, and
recalls are indexed by field: a release costs a look-up for each of the part's fields, however many recalls there are.

The first layout had one name and one text. Lot numbers are often unique only within a part number or a supplier, and a whole `fields` value reused its codec and its limits, so that was less code.

Three things would have let a bad part through, or kept a good one held:

- **The order's own fields.** `revise` with a heat and `release` in one order finds a lane that has no heat yet. The check takes the order's fields too. The order is then rejected, so the part has a hold and no such field.
- **The end, for such a part.** No search by field finds it. Ends go by a term for the recall's id instead.
- **The sieve** dropped a passing measurement with its fields. Folding in full would have slowed every release once any lot was recalled, so the sieve keeps the distinct sets of fields.

## Fields in the catalogue

Each field of a run is a term, in the catalogue and in the archive's directories, so imports do nothing new. A description can differ in every row, which would give a part thousands of terms. A run that gives
a name over 16 texts gets one term for the name, and a listing then asks the lane.

## What is known to be older

| rule | verdict |
| --- | --- |
| A plant witnessed the value before `since` | It spares no file that was loaded later, which is what a new customer has. |
| The date, unless the run saw an order from after `since` | The laws cannot tell a file's own date from a tablet's stamp, so it has the same fault. |
| The date alone | A tablet whose clock was reset dates new values years back, and they would count. |
| **The date, unless the tablet marked its own stamp as behind** | The tablet knows which dates are its own, and holds orders that show its clock to be slow. |

The mark costs 32 bytes a run, and only while a clock is wrong. A fast clock at a plant causes it too, which voids more and never less. It misses a tablet that is slow by less than the age of the part's
last order and has not heard of the recall, any slow instrument, and the values of earlier releases.

Voids cannot be taken back. So a recall that is renewed by a retried end, or begun anew after a revocation, keeps its `since`. A `since` that has not come is refused, since it would spare today's values.

## A dry run does not use the scheduler

The scheduler's trial run looked ready-made. But it marks cached lanes as settled, and reads each at its own latest moment. A dry run reads as a listing does, at one position in the log, and comes
back to that between steps. Each step is decided by the ordered law's own function, which is handed a collector that keeps every objection in place of the first.

It answers `would_be` at a call of its own, so that no client takes it for a receipt, and no earlier node takes it for an order.

## A wrong guess

The simulator's first check of `since` read the part once the fleet had converged, and failed in 1 seed of 500. `applied` covers only the parts that a plant held when it learnt of the recall. A later value gets its void at
the sweep's next step, so the check now waits for quiet, as the other checks of recalls do.

## What ordinary work pays

The `shift` case of the `replica` benchmark ran before and after this change, as three pairs that each shared one core of a busy machine. The median tick differed by under 2%. The whole run, which also records and imports, took 3 to 5% more CPU.
Three pairs that shared no core gave 11% more, 6% more and 13% less. A profile suggests the tablet's recording, but the cause is not established.
