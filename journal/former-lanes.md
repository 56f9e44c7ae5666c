# Finding a last copy in a lane that a tablet no longer follows

## The problem

A tablet states the heads of the lanes on its work list, so a plant notices what it lacks there. But the list changes with every shift. If all
plants had lost a hold, and its last copy was in a lane from an earlier shift, no sync ever brought it back. The manual told the operator to follow that part again,
though nothing told them which part.

A first mend remembered only the parts that had come from a plant which knew that it was alone. That missed a plant that had not noticed yet, and plants that were
all restored from backups.

## Options

Only the last was built. The others fell on paper.

| option | why not |
| --- | --- |
| State every lane that the tablet has ever held | A tablet has a million after 100 reference shifts. Even as sums that is a megabyte, and a look-up at the plant for each. |
| State each dropped lane once, to a second plant | It doubles a plant's work for a list at each shift change, and still misses two lost disks. |
| State a few old lanes in each sync, in turn | A hold would come back weeks late, and an idle sync would no longer be empty. |
| State all lanes only after the fleet has seen a wipe or a restore | A disk snapshot leaves no trace. And one replaced disk would make 6,000 tablets state everything. |
| Keep a cursor into the log of each plant, and have the next plant ask that one | It is exact and small, but has no answer while that plant is dead, which is when it matters. |
| **Name seals, and state lanes only under those that a plant lacks** | Chosen. Its cost follows the number of writers, and not that of lanes or shifts. |

## Details that were not obvious

**The highest seal of a writer is not enough.** A wiped plant's new branch soon passes its lost one, and a clone's branch may be the shorter. So the tablet forgets a seal only
when a plant says that it comes before another that was named. One life of a plant writes one branch, so of the ticks with one nonce only the highest is named.

**Seals go in full.** A sum over many would be far shorter. But a plant's index has only a salted hash of each seal's id, so it would have to read each pack to make the sum.

**Seals of followed lanes are kept apart** until some lane leaves the list. So a tablet whose list has never shrunk names nothing.

**The seals are read from the log, and the file that keeps them is only a cache.** A restore or a crash then needs no care. The reading is done ahead, 30 s after a large fetch.

## What it costs

Real processes, with 40 writers that each bring 2,500 patches a shift, and a tablet that follows 2,000 new parts in each of six shifts:

| sync | bytes sent | round trips |
| --- | --- | --- |
| The first shift, with nothing to name | 268 | 1 |
| The second | 3,445 | 2 |
| Each of the third to the sixth | 4,885 | 2 |
| Nothing missing | 68 | 1 |
| Nothing missing, at a plant that has not met the tablet | 3,722 | 2 |

That is about 80 bytes for each writer at a first contact. So a tablet that has fetched from all 6,000 tablets would send about half a megabyte, once to each start of a plant. That was not measured.
The second round trip runs beside the upload of a shift, which takes two anyway.

At first the idle sync after a fetch took the tablet 11 to 21 ms, because it read the new history for seals. It now skips the check unless the list or an unfollowed lane has changed.
