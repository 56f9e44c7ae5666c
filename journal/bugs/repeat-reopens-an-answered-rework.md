# A repeated call made an escape of a sound part

**Found by** a tester, a model.

**How it showed.** A call answered a rework, or replaced a voided value. It was repeated offline, from a backup that was older than that order.

**Cause.** The laws took the worst of the copies, since nothing showed which was the repeat.

**Fix.** Each backup raises a tablet's generation by 64, and that is in the call mark. A start that finds, by the times of birth, that its folder is a copy raises it by 1, so a backup stays ahead of a folder that is moved. A copy of a higher generation that is dated no earlier is late, and what it missed counts for nothing.

**Test.** `a_repeat_from_a_backup_misses_no_order_that_the_first_copy_saw`, and the next test. `cases/laws/repeat_at_a_copied_folder_makes_an_escape.py` has the copy.

**Cost.** A restored tablet's repeat has other ids even if every patch has its own `at`.

**What did not work.** Two lives of one generation, such as a folder and its snapshot or two restores of one backup, still gave the escape. Laws 4 call that [a doubt](../which-came-first.md): `cases/laws/repeat_after_a_second_restore_makes_an_escape.py`. These two histories have the same entries, apart from the tablets' clocks:

1. Life A syncs, sees the rework and saves the call. Life B, offline, gets the repeat. The part is sound.
2. Life B saves the call before the rework. Life A then syncs and gets the repeat. Nobody measured the reworked part.

Going by the clocks alone would release the second part if B's clock was fast. The time of a restore is from that clock too. Waiting brings no more evidence.

Two more ways were thought through, and not built. A restore could count itself in the backup, but that may be read-only or have copies, and a snapshot runs no restore.
A sync could lower the generation, so that a life that has synced comes first. But life A of the second history has synced too.
