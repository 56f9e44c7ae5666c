# Forgotten loads

A tablet decides which of a file's rows are old, and what a replacement withdraws, by what it holds. After a wipe or a restore it holds less than it has loaded.
[A law](reloads.md) that mended this afterwards lost values, and was undone. Now the tablet refuses such a load, and a sync gives it back what it lacks. No law changes.

| option | why not |
| --- | --- |
| Refuse until any sync | A sync brought only the followed parts. A wiped tablet follows none, and a measuring station may never follow one. |
| Refuse each part until a plant has served it | The tablet cannot tell a new serial from a forgotten one, so it would never again load a new part offline. |
| Keep a list of the forgotten parts, and fetch one when a load needs it | The list can be as long as the tablet's life, and each old file would be refused once more. |
| Refuse only the loads that have an option | A plain load of a grown log with no times counts its old rows twice, and looks just like a new sheet. |
| **Fetch every lane that the lost chain has loads on** | Chosen. The tablet keeps only a few seals, and its budget lets go of those lanes in the usual way. |

The rule refuses as little as it can. A row with its own time has a row mark, so it counts once anyway. A tester, a model, showed that a failing one must wait all the same, since it may be the copy of a withdrawn row.
`--again` with no times saves every row whatever is held, so it is
the inspector's way on while offline. A job that is dated after the folder came back cannot have been loaded before. That rests on the tablet's clock, so it only spares
a load with no option or with `--only-new`, where a wrong clock can count a row twice and lose none.

The lanes come back, but the memos do not, and only those said which loads were of one growing file. So `--replace` withdrew only from the load that it overlapped.
A later load of a file now names the first in its `seen`.

A random test gives the same keyed calls to a tablet that is restored again and again, and to a twin that is not. Of 600 histories, 304 differed without the refusal, and one with it (seed 582, below).
Its first version passed without the fix, since the reader refused its parts' names. The mark's first prefix was that of the span marks, which a search showed before it was used.

A tester also found that an adopted shift, which stays on the shelf, kept the plant unsure for good. The plant now names such a shift's parts.

Three more gaps were closed later: [a replaced row](bugs/wiped-tablet-took-a-replaced-row.md), [a lost text](bugs/replacement-missed-a-load-from-before-a-wipe.md) and
[a row that was left out](bugs/left-out-row-counted-twice-after-a-wipe.md).

## Costs

- Offline, a wiped, restored or copied tablet refuses some loads that it used to take. A tablet that never meets a plant goes on refusing them, unless it is enrolled anew.
- Each later sync of such a tablet has one more question, which goes with its hello. At first it went last, and seeded runs showed that this broke P7's one round trip. Other tablets ask nothing.
- Each run of a file's later loads has one more id.
- A wiped tablet fetches each lane that it ever loaded a file on, from the archive if need be.

## What stays

- Work that is only at a carrier, or at a plant that is cut off, is unknown to the plant that ends the doubt. That plant gives the same bytes as if the work had never been
  done. A refusal could never end, since nothing says that no carrier has more. The first sync after the work arrives brings it back.
- A snapshot of a whole disk looks like the disk itself.
- A copy of a folder that has never run looks like a new tablet that was enrolled on another machine. It refuses nothing, but it asks at its first sync.
