# The simulator's `keepers` went by the wrong keepers

The fault was in the check. [The guarantees](../../spec/assumptions.md#keepers) list the case: snapshots have taken the order, or the list that leads to it, from every keeper that had it.
The check worked out "every keeper that had it" at the plant's start, and not when the order was answered. That went wrong in two ways.

**Seed 130170860**, at 7f7db13. `--keeper` gave a plant one keeper. The order was in the plant's third tick, and its first list of keepers in its fourth. Both plants were put back to images from before the order.
`is_hidden_by_images` looked for a list only in the tick and before it. It found none, and took all other plants for keepers. One of those still had the tick.

**Seed 417006069**, at 7f7db13. It was first taken for a lost order. Plant 9 went from the keepers 7, 1, 10 and 5 to 2, 7, 10 and 8. Of the old list, 7 and 10 had the new one, which is a quorum.
Plant 1 did not, since its disk was full. Then plant 9 was wiped, and images put 7 and 10 back. Plant 9 heard all of its old keepers, and no disk among them had a trace of the new list.
Three seconds into that start, the disk of plant 1 was healed, and plant 1 got the list. The check then counted plant 1 as a keeper that had had the list and that no image had struck.

**Fix.** When an order is answered, the check notes the keepers in force and who has each list. It goes by that note. A plant in reach that has had the order since before the start still ends every excuse.

**Test.** Both seeds pass with the change on top of 7f7db13, and each uses this one excuse once. The planted faults of `keepers` are still caught.

## A second model's review

It read the change beside the guarantees, and asked whether the check now excuses only what they list.

| part of the change | finding |
| --- | --- |
| A tick from before the first list goes by that list. | It does. Those are the keepers that the order waited for, and the guarantee speaks of keepers. |
| Who had a list is noted when the order is answered. | It was too wide. The guarantee says "every keeper that had it". A keeper that got the list after the answer, and still had it at the start, no longer ended the excuse. A start that heard this keeper and did not follow the list would have passed while the new keepers were out of reach. |
| The ending looks for flipped bits once more. | It excuses nothing. |
| At its deadline, the ending lets an operator drop parts from a grown list. | It does. [Lost causes](../../spec/assumptions.md#lost-causes) lists that wait and that end of it. The parts come from the checker's own model, and whatever is still deferred afterwards fails. |

The check now also counts each keeper that has had the list since before the start. Plant 1 of seed 417006069 got it during the start, so by that account the seed keeps its excuse.
The two seeds were not run again, since a seed means another run at a later commit.
With the narrower check, the simulator's tests pass, and so do the 1,000 seeds from 7100000 with the theme `losses`, which use this excuse 14 times.
