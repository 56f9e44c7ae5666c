# A wiped plant took its lost disk's cursor

**Found by** a tester, a model. `cb3e7c20` has the bug too.

**How it showed.** A follower heard of a release that only one plant had. That plant was wiped, and its floor passed the follower's cursor. The feed then went on, and never named the part again.

**Cause.** A cursor names the log's end by a digest, and a dropped end cannot be checked. The plant guessed that such a cursor was its own. A restored plant, and any other plant, guessed the same.

**Fix.** A plant takes a cursor only if its log shows it, or its notes say that it has all of the life that the cursor names. The life stands in fields that `cb3e7c20` ignores.

| option | outcome |
| --- | --- |
| Name the disk | It misses a restore, which keeps the name and loses the end. |
| Keep the digest of each dropped commit | That is hundreds a second, for ever. |
| Refuse every cursor below the floor | A follower that was away for a weekend would have to list everything again. |
| Note how far each life got, at drops and stops | Built. Alone it refuses a sound cursor after a crash. |
| Let the next start end the last life at the log's end | Built, in a finalised fleet. In any other, `cb3e7c20` may have run in between, and restored or cut the log with no note. |

**Test.** `cases/feed/wiped_plant_takes_its_lost_disks_cursor.py`, and two tests of cursors below the floor in `crates/runtime/tests/replica/floor.rs`.

**Cost.** A plant that has given out a cursor writes its notes once more at each start, drop and stop. Before a fleet is finalised, a cursor from just before a crash is refused if its follower stays away until the floor has passed it.
