# A restored tablet took an old cursor if it had been restarted too

**Found by** the tester `t-core4`, a model.

**How it showed.** A tablet was restarted, gave a cursor, was restored, recorded as much again and was restarted. It took the cursor, and its feed never told of the patch that it had lost.

**Cause.** The first fix put the entry that was written last in the cursor. A restart forgets which that was, so the cursor named one that the backup had too.

**Fix.** A tablet notes each life in which it gives a cursor over unsealed patches. The next start adds how many entries it found. A backup has that note as it was, so a restored tablet does not know the life, or ends it too early. The cursor no longer names an entry.

**Test.** `a_tablet_tells_a_restore_from_restarts_whatever_it_has_recorded_since`, in the runtime's `reads.rs`.

**Cost.** One write of the notes at the first such cursor of a life, and one at the next start.

**Also tried, or left.** Keeping the order of writes across a restart would have mended this case. But a repeated keyed call brings back the last entry without those before it.
