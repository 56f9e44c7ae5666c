# A part that a sync had served counted as unserved again

**Found by** the outside checker, in seed 82111.

**How it showed.** A tablet followed a part that it had let go of, and synced. The sync succeeded, and the next read was still refused. Another client had changed the list in the sync's last 70 ms.

**Cause.** A change of the list worked out which parts were served, wrote two files, and then stored its result. That undid what a sync had noted during the writes. The simulator has no threads, so it could not show this.

**Fix.** The change works that out again if a sync has ended meanwhile.

**Test.** `work_list::tests::a_part_that_is_served_while_the_next_list_is_written_stays_served`.
