# A tablet that had filled its own disk never freed it

**Found by** a model that tested `b026280d`.

**How it showed.** A tablet filled its disk offline, and then delivered everything. It refused patches for good.

| cause | fix |
| --- | --- |
| It always kept its last shift, which here was all that it had. | If that shift is assured and takes an eighth of the budget, the tablet seals an empty one after it. |
| It needed free room for twice what stays, and 8 MiB more. | It keeps room for its next log in its reserve, once half of its budget is used. |
| With a budget of over twice its disk, it never began. | The budget is at most what the disk has room for. |

**Test.** `budgets::full` in the simulator, and `cases/disk/tablet_that_filled_its_own_disk_never_frees_it.py`.

**Cost.** A tablet on a small disk refuses patches sooner, by twice what it must keep and up to a quarter of its store. If the followed parts alone outgrow that room, it needs a shorter work list.
