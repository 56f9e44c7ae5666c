# The cases of an upgrade met a stated limit by chance

The fault was in the cases. Nothing was lost, and the product is unchanged.

**Found by** CI at `f41d7dea6`, on a heavily loaded machine.

**How it showed.** In `cases/upgrade/tablets_come_under_their_budget.py`, a backup of a sound tablet was refused for `store/damaged-log-0000005a3611-maybe`.

**Wrong guesses.** We suspected a race between the backup and a commit, or in letting go of history. But a successor's positions begin past 512 MiB, so this one was of the log
that the earlier release had written. The load had no part in it.

**Cause.** In that case `aabd7c5` begins the tablet's last file at `0x41a`, and leaves 128 KiB of zeros after the log's end, which random notes decide. With its mark of 8 bytes, the commit that
ends at `0x5a3611` reaches byte 511 of a sector. That is [the same bytes as a lost batch](sound-journal-is-a-possible-loss.md), so the first start after the upgrade recorded a possible loss in the
tablet's own folder. [The specification](../../spec/storage.md#recovery-and-damage) says so of about one sound log in 200, and a node that may lack what it acknowledged makes no backup.
Any case that upgrades from the first two releases, and then asks for a backup or a clean status, could fail so.

**Reproduced** by adding small shifts to that case until the log ended at byte 510. It then failed with the same words, and with the fix it passed.

| option | why not |
| --- | --- |
| Take zeros after a mark for room | A last batch that the disk has lost would go unreported, and a failing value with it. |
| Go by the checkpoint, or by the unsynced note of `e3b2326` | Neither shows that no later batch was acknowledged. |
| Let a backup go on past a possible loss | It would pass for a copy of all that was acknowledged. |
| Have the cases excuse or remove `-maybe` files | They would no longer notice a false alarm of any other cause. |
| Start and stop the earlier release once more | It takes longer, and undoes the state that a kill has left. |

**Fix.** When a node of those two releases ends, `cases/room.py` looks at each log that it wrote. If one ends within 8 bytes of a sector's end, its zeros are cut to less than a commit. No check has changed.
The stated limit named only the journal of `e3b2326`. It now names both releases, all three logs and the refused backup.

**Test.** `cases/disk/earlier_journal_at_a_sectors_end_loses_nothing.py` steers both releases to such ends, with and without the cut. We also ran the 72 other cases that need an earlier release, outside `rolling/`, with the cut
made at every end. Each ended as its mark says. In that run a later release met uncut zeros in only three cases, which make them on purpose.
