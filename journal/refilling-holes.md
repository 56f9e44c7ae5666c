# Refilling a hole in place

## The problem

A plant that lost 1 MiB of its log admitted the whole rest again, which took 521 s at a billion entries. It could already write a peer's copy over one damaged pack.
But wide damage also takes the commits and marks between packs. No peer has those, so the plant threw its index away and cut the log.
It also asked for one pack at a time, and a lost MiB has some 4,000 ticks.

## The design

The index has the position and size of each sealed pack. So maintenance finds the sound commits on both sides of the damage, and lists the sealed packs between them that cannot be read.
The plant asks for each writer's row of them at once. What is then still unreadable should be commits and marks, whose sizes are fixed and whose digests follow from the packs.

That is not taken on trust. A memo of one byte is exactly as long as a commit. The commits are written only if the digest comes to that of the next sound commit, so the hole gets its very bytes back.
Feed cursors, which name a commit's digest, stay valid.

With 48,000 ticks in the log and 1 MiB of them zeroed, four real plants on a busy machine had the hole refilled and verified 6.2 s after the start, two runs of `verify` included.
That is one run. It was not measured at a billion entries. The work is one pass over each writer's seal rows after the hole, twice, and does not read the rest of the log.

## What failed

- Asking whether each lost record can be repaired would try 65,000 flips for each one whose header is noise. So only the last pack of each row is given that chance.
- The first version forgot that a plant had given up on a pack, if that came before the hole was examined. An old test of the cut caught it.
- Our first real hole was early in the log, where dictionaries are close together. It took both copies of one, and ended in a cut.

## What still needs a cut

| case | why | what would help |
| --- | --- | --- |
| The hole took a photo or another unsealed record | The index does not have its size, and a peer's copy is packed anew. | A record that says "skip", and a way to void the index's rows for it |
| It took both copies of a dictionary | Every pack that names it is lost too, and a copy does not fit in its place. | A copy of each dictionary far from the first |
| No peer has a lost pack | The history after it is not causally closed. | Nothing |
| The index is lost too, or the hole is after the checkpoint | Nothing says which packs were in the hole, or in which order. | Nothing, but eras bound the log that is admitted again. |
| A tablet | It may have no peer for days. | |

So the cut stays. Its fallbacks for little room were weighed again once plants could drop history, and refilling covers none of them.

| fallback | serves | without it |
| --- | --- | --- |
| A cut in steps (`split.rs`, `survey.rs`) | A node with less free room than twice the rest of its log. A plant whose log fills its budget is always one. | Such a plant could never fetch a lost photo again, and a start that met the hole would have to cut in memory. |
| Going on with damage, if there is no room for a step | A full plant | It would stop, and not start again. |
| A cut in memory (`StandIn`) | A full tablet | It could not deliver patches of which it has the only copy. |

A plant could do without the first if a hole could be skipped, as in the first row above. A tablet would still need it, so no code would go.
