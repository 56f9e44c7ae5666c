# Two recorded runs broke checks

**Found by** a model that ran seven crossed themes of `promises/` at b0b53c93, on a busy machine. Another model traced the records.

| run | how it showed | cause | fix |
| --- | --- | --- | --- |
| 941201 | Only 17 of a shift's 27 patches were at the plants in the end. | The other ten were lost, within [the limit of P1](../../spec/assumptions.md#disks). They were on a part off the tablet's list. The tablet synced, and let go of that part 5 s later. All three plants then went back to backups from before the shift. The 17 came back from the tablet. | The checker excused such a loss only for photos. It now has one rule for both. |
| 941201 | Feeds ended with stale parts. | [A bug in the feed](feed-left-an-assembly-stale.md) | Fixed. |
| 941201 | Plants waited over 25 s for their keepers, and syncs timed out. | Not traced. A like run on a quieter machine held all checks. | None. |
| 941202 | Nodes voided two more values than `laws.py`. | The nodes were right. The behind mark is [sure if any copy saw it](../../spec/laws.md#doubts). | `laws.py` has that rule. |
| 941202 | A table differed on which copy counts. | The nodes were right. A copy is [passed over for one with a lower birth](../../spec/laws.md#repeated-calls). | `laws.py` has that rule. |
| 941202 | Deep reads at a restored tablet gave components as not held. | The tablet was right. Its parts are [stale until a plant serves them](../../spec/protocol.md#current-stale-or-withheld). | The checker allows that until the tablet's first sync with a plant. |

**Test.** The two records, judged again. All of 941202 now holds. `planted_excuses.py` has four losses of patches that lie just beside the new excuse.

**Cost.** None.
