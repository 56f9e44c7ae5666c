# The simulator blamed the product for three things that are right

**Found by** sweeps of the simulator. A model traced them.

| how it showed | cause | fix |
| --- | --- | --- |
| `clones` 115, and about one seed in 700: a recall since a time voided the older value. | Some plant's clock was over 5 minutes ahead of the tablet's. [The rule](../../docs/recalls.md#recalling-a-gauge) then spares nothing, and the check was older than that rule. A slow tablet that meets a right plant gets the same bytes as a right tablet that meets a fast plant. | The value may be void only if the simulator's own clocks show such a lag. No later value may count in either case. |
| `budgets` 396: a tablet's patches never reached a plant. | The tablet had let go of three patches with an assurance. Restores and a destroyed site then took every copy. One check knew that no sync can bring such a patch, and another did not. | Both use one rule. |
| About one seed in 2,000: an order got 400 for no reason. | The workload cleared a waiting tick on the lane of the recalls, and then tried to release that lane as a part. | The workload releases only parts. |

One excuse was too wide. A release could be refused in any fleet whose plants had each lost a disk or been cloned at some time, if the refusal named `--start-alone`.
The checker now works out which plants must know their fleet, and excuses neither those nor the plants that are linked with them.

**Test.** The seeds themselves, which were run again before and after.

**Cost.** None.
