# A plant said that it was full for a minute after it had room

**Found by** the outside check, at seed 85016, and by a model as tester.

**How it showed.** `/health` gave 507 for up to 60 s after room was made.

**Cause.** Only a download that succeeded, or a timer, ended the trouble. The next try could be 30 s away, and none came for a tablet that had left.

**Fix.** The node watches its free room meanwhile. Once that has doubled and gained 1 MiB, it fetches at once what plants have, and forgets what only a tablet has.

**Test.** `filling::a_shift_whose_tablet_has_left_is_no_problem_of_a_disk_that_has_room_again`, and the test before it.

**Cost.** One `fstatvfs` for each turn of the core, only while the disk is in trouble.
