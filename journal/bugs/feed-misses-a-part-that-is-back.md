# The feed missed a part that was shown again

**Found by** a model that tested `b026280d`.

**How it showed.** A part that was let go got its hold with a carried shift. Followed and synced again, it read `held`, and the feed's last word stayed `in-work`.

**Cause.** The feed named only parts with new entries.

**Fix.** A cursor has a digest of the work list and of what has been served. The feed names the parts that differ, and says which are stale, under [one rule](../what-a-tablet-shows.md).

**Test.** `showing::a_part_that_was_let_go_is_in_no_view_until_it_is_back_and_the_feed_then_names_it` in the simulator.

**Cost.** A tablet's feed names a part again when it leaves the list or is first served. It starts again if that happened before a restart and after the cursor.
