# Photos, format 3 and shared drops, checked from outside

Three mechanisms that can lose data came together: photos outside the log, archive format 3, and drops that share their read-back. A tester who wrote none of them checked them.

## What was wrong

**A logged photo could lose its last copy.** A plant may have a photo in its log that another plant has archived, and an era then has no bytes of it. The plant dropped such a photo, or leapt past it, on the era's word.
With both archives' copies damaged, a scripted simulation lost the photo that the plant had just held. Drops and leaps now read each such photo back, and write it from the log where it is lacking.
Looking up only the dropped eras' lists of photos would have been cheaper, but a leap passes eras that it never reads. So both scan the log that goes.

**Two seeds were the checker's mistake.** In `photos` 1409 and `eras` 7200003, a wiped plant leapt while an object had one copy. Its log had only the root's decrees, which the fleet's folder keeps, and the checker took any seal for history.
`eras` 8200090 met that again. With the mended checker it goes on, and fails `prompt`: a lone plant and its clone write rival eras, and the hold meets the restart for a leap.

**The simulator was too lenient.** It counted copies that any plant had once seen, looked at none when a logged photo was dropped, and read each photo at only one plant.

## Recorded runs

| theme and seed | photos | result |
| --- | --- | --- |
| `photos` 9101, 72 faults | 1,646 | All 104 checks held, and each archive verified by itself. The five new planted violations were caught. The build did not yet have the fix above. |
| `eras-restores` 9103, 67 faults | 1,690 | Each plant gave each photo. A time limit stopped the run after `mend`, which broke `P8 recovers`. `feed` broke once. |
| `photos-buckets` 9102, 50 faults | 1,907 | Each plant gave each photo. From the start the server cut the file `id` short for three plants, so no era was made and those plants kept their files. A time limit stopped it. `plants drop`, `plants let go of photos`, `feed`, `P2 identical` (the history hashes) and `P8 recovers` broke. |
| The same, on starved cores | 1,284 | Each plant gave each photo. Links to the buckets were still being reset at the end, so `plants drop` broke, and `mend` ran out of its 90 s. `feed` broke. |

Both failures of the buckets were [traced later](promises-of-the-working-day.md#why-plants-stayed-over-their-budgets-at-buckets). With no proxy and no load, a fleet of `cb3e7c20` was upgraded over the same kind of server, and each bucket verified and exported every photo.

At the buckets, `feed` broke on [a refused cursor](../cases/feed/cursor_is_refused_after_letting_go_and_a_kill.py), which `cb3e7c20` refuses too.
In `eras-restores`, a plant's feed had shown four entries that are not in the final history. The plant was wiped, took the old cursor, and did not name that part again. `Place::is_stale` cannot judge a cursor below the floor, and goes by its era alone.
[A case](../cases/feed/wiped_plant_takes_its_lost_disks_cursor.py) shows that with a release, in `cb3e7c20` too. It is open. A cursor could name the plant's disk, and a mismatch below the floor could then be refused.

A wrong guess: `archive verify` twice said that an era could not be written again, which looked like a lost object. Both times the program had been replaced during the run by a later one, whose format 3 has one more kind of term. Each build verified the eras that it had written.

## By hand

None of these lost anything:

- The tablet lets go while both archives are away, and three holders are wiped 12 s apart.
- The other site is down, and the whole first site is wiped. The tablet had kept every photo.
- Both archives damage photos after the first holder has let go. The second holder writes them again.
- One copy of each new object is damaged at its full size, while four plants share the read-back.
