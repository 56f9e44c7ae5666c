# The tablet's journal

A patch has its id when it is acknowledged, and that id hashes its run's header. So the parents, and what the tablet
saw, are fixed when a run begins, long before it is sealed. The journal therefore holds the runs' own bytes: a header
with its first entries, then further entries for that part. Recovery only joins them up. Keeping the JSON and building
runs again at start would have needed the same store and the same nonce to give the same ids.

Sealing commits the packs and the keys' memos in one batch, and only then resets the journal. A crash in between leaves
both with the same runs, so a start drops what the store has. The tests cut the power at every write of a shift that
seals several times, and also let the disk fail at every write and then carry on.

Since sealed records do no harm, the file is emptied only once it has 16 KiB. Emptying makes a new file and syncs the
folder, and a connected tablet did that for each patch.

## Sharing an fsync

The replica has no threads, so one of the callers must write for the rest. The first version had each caller queue its
call and then take the journal's lock, to find its answer or else write for the queue. It looked right and hardly shared
anything. A caller that was already answered still had to wait for the lock, which a newcomer had taken for an fsync of
its own. Now answered callers leave through a condition variable and never touch the journal.

Calls a second, each of one patch, on a real disk of a shared AMD EPYC, over five alternating runs:

| | 1 thread | 16 threads |
| --- | --- | --- |
| answers under the journal's lock | 2,243 to 6,909 | 2,699 to 6,315 |
| answers through a condition variable | 4,941 to 6,986 | 26,279 to 35,919 |

An earlier run of the second, under a load average of 69 on 32 cores, gave only 6,334 with 16 threads. One call of
50,000 patches took 53 to 69 ms, and sealing it 6 to 7 ms.

## Idempotency keys

A repeat must get the first call's ids, for ever. Storing them costs 32 bytes a patch, twice the disk budget of the
patch itself. But a repeat brings the same body, which says which line went to which part, and the runs give the ids
again. So a memo has the body's hash and, for each run that the call wrote to, a last position and a count: about 16 kB
for a reference shift instead of 1.6 MB.

## Reading what is not sealed

Adding the open run to the cached lane after each call would leave a chain of ever longer twins of it. Folding it into a
clone of the state would copy a busy part's measurements at each read. So each patch is folded into the cached state as
it is written, and the state remembers the ends of the runs that it has that way. When those runs arrive from the store
they are skipped. When the ends do not match the journal's, as after a refused line or a failed fsync, the state is
folded again from the lane. No error path has to remember to clean up.

## Wrong guesses

- *Only runs recovered at a start can have twins in the store.* The seeded test counted 71 entries where there were 70.
  A copy of the tablet had sealed the start of a run that the original still had open, and that came back in a lane.
  The count now looks for twins of every unsealed run whenever the log has moved.
- *A tablet should extend the highest tip of its chain.* If its own branch ends on a seal that says more follows, and
  another life's longer branch has come in, that shift would never be closed, and no plant could admit it. A memo
  names an open seal, and that one goes first. This was found on paper, and has a test.

A tablet picks its tip at its first seal and not at its start, so a wiped one that has its chain back by then does not
fork it.

## A key after a restore

A restore takes the memos. So the runs of a keyed call have a nonce that comes from its key, and when they come back from a plant they show that the call was saved.

Single patches other than counts were at first left unmarked, because a run of its own costs far more than a patch. Such a measurement, sent again after a restore, was then in the history twice.
Now every keyed call is marked. These are the bytes of log and index at a plant for each of 5,000 measurements on 40 parts:

| how they were sent | before | now |
| --- | --- | --- |
| In one keyed call, as a file or the reference shift is | 5.8 | 5.8 |
| One by one, with no key | 7.4 | 7.5 |
| One by one, each with a key | 7.4 | 91.5 |

Three cheaper traces were rejected on paper.

| option | why not |
| --- | --- |
| Take an equal patch in the lane for the same call | Two equal values are common, and the second would be lost. |
| Put a hash of the key in `source` | About 7 bytes, but it changes what the client wrote, and every trail would show it. |
| A new item in the pack, with 8 bytes for each call | It is a change of format, and a tablet with a work list never fetches its own packs. It is the way to go if clients stream keyed patches by the thousand. |

The nonce first came from the key and the body. A file that was loaded again under another name has another body, so it counted twice after a restore. The nonce now comes from the key alone, and the
saved patches are compared with the call.
