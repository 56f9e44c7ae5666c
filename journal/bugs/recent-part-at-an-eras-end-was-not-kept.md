# A recent part at the end of an era was not kept in the cache

**Found by** a model, when a change to the timing of a plant's rounds made a scripted test fail.

**How it showed.** One of 22 recent parts needed the archive, though the cache had room. No answer was wrong.

**Cause.** Each rise searched the log for parts that its era had taken, up to the end of that era, and never searched that stretch again. But the era need not have every pack in
that stretch. A part whose first run was such a pack was passed over while it was not yet old.

**Fix.** The next rise searches again from the last floor.

**Test.** The simulator's `a_part_stays_recent_though_its_last_order_came_before_its_first_was_archived`.

**Cost.** A rise skims up to one more era's worth of the log.
