# No plant can join a survivor that has kept an old disk number

A model that tested the disk numbers found this. A plant that alone counts took no new number, so that it could start on a full disk. If it had been restored from before
its last number, each newcomer took it for an old disk, and waited for ever. It now goes without a new number only if it has the latest.

Test: `cases/members/survivor_keeps_an_old_disk_number.py`.
