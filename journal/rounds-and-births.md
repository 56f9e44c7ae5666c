# Rounds and births

Heights order a lane's patches only as far as their writers held the lane. A tablet that has let go of a part, or has lost its store, writes at height 1 again.

## A new patch on a part that was let go of

Only the last option was built.

| option | why not |
| --- | --- |
| Refuse the patch | An inspector must always be able to record. |
| Keep the old heads, and name them as parents | The tablet would hold runs without their causes, in its store, its journal and its answers to other tablets. If the plants then lost a head, a new crack could never be read. A head takes 37 bytes for good, where its print takes 4. |
| Let a run state its own height | This was the first plan. But the index, the fingerprints of work lists and the plants' folded lanes rely on an entry having an ancestor at every lower height, and so does the check of P6. |
| **Let a run state a round** | Chosen. Only the order of values and the choice among copies read it. |

A round needs nothing for each part. One memo has the greatest round that the tablet has let go of, and a folder of an earlier release has 0. Every writer that holds a round states it too, so a patch is never before one of its causes.
Two tablets that both let go of a part and then measure it are concurrent, and their order means nothing.

## Which copy of a call was first

| option | why not |
| --- | --- |
| Keep the generation beside the key | It mends a wipe. Two restores of one backup still tie, and a restore of an older backup still goes back. |
| Place a value by its last copy | A repeat on a long lane would then pass values that are known to follow the first copy. |
| The time of each call | A restored tablet with a slow clock would pass for the first, which the generation gets right. |
| **A birth for each folder** | Chosen. It is the time of the folder's first keyed call, and at least 1 more than the birth that it was restored with. |

A tablet's first folder has no birth, so its runs are as before. The order is wrong only if neither folder descends from the other and the clock has gone back past the earlier birth.
A snapshot of a whole disk gives no sign, so its copies tie as they did.

The outside checker's own laws were taught both numbers.
`cases/laws/repeat_after_a_second_restore_makes_an_escape.py` demanded a contest where two restores tied. It now demands no change there, and the same contest after a snapshot.
