# The feed missed the escapes of an upgrade

**Found by** a tester, a model.

**How it showed.** Laws 3 turned 4,000 of 16,000 released parts into escapes. A client that went on with its cursor from before the upgrade heard of none.

**Cause.** A cursor is a place in the log. New laws change statuses without moving the log.

**Fix.** A cursor starts with the number of its laws. One from other laws is checked as before, and then goes back to the beginning.

**Test.** `a_cursor_from_other_laws_gives_every_part_again`, and `cases/upgrade/feed_misses_the_upgrades_escapes.py` with both releases. Both failed before.

**Cost.** Each client of the feed gets every part once after the upgrade.

**Also tried, or left.** Refusing the old cursor would have stopped the loop that the guide shows.
