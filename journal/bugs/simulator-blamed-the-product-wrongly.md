# The simulator blamed the product for things that are right

**Found by** sweeps of the simulator. A model traced them.

| how it showed | cause | fix |
| --- | --- | --- |
| `clones` 115, and about one seed in 700: a recall since a time voided the older value. | Some plant's clock was over 5 minutes ahead of the tablet's. [The rule](../../spec/recalls.md#recalling-a-gauge) then spares nothing, and the check was older than that rule. A slow tablet that meets a right plant gets the same bytes as a right tablet that meets a fast plant. | The value may be void only if the simulator's own clocks show such a lag, at a plant that the tablet or a carrier from it met. No later value may count in either case. |
| `budgets` 396: a tablet's patches never reached a plant. | The tablet had let go of three patches with an assurance. Restores and a destroyed site then took every copy. One check knew that no sync can bring such a patch, and another did not. | Both use one rule. |
| About one seed in 2,000: an order got 400 for no reason. | The workload cleared a waiting tick on the lane of the recalls, and then tried to release that lane as a part. | The workload releases only parts. |
| `budgets` 520000119: a tablet refused a followed part in the end. | Every plant had lost some of what the tablet had let go of. The tablet must not show that part, as two other checks already knew. | In the end, that refusal is allowed only if no plant has all that went. |
| `clones` 5309: an empty sync took 520 bytes, against a bound of 500. | A restored tablet [names the seals of its lost branches](../../spec/protocol.md#a-tablet-that-has-lost-work) at each sync. The bound counted only the branches in its own log. | Each lost branch may cost 40 bytes. |
| `clones` 5310: a tablet went on carrying what every plant had. | It synced only with a plant whose clone counted in its place. Such a plant is not in touch, and [assures of nothing](../../spec/protocol.md#assurance). | The tablet syncs with a plant that is in touch. |

One excuse was too wide. A release could be refused in any fleet whose plants had each lost a disk or been cloned at some time, if the refusal named `--start-alone`.
The checker now works out which plants must know their fleet, and excuses neither those nor the plants that are linked with them.

**Test.** The seeds themselves, which were run again before and after.

**Cost.** None.
