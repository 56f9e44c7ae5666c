# A tablet with a full disk could not deliver

**Found by** the testers `disk`, `known` and `operator`, all models, in three forms.

**How it showed.** Each `sync` and `send` failed with "the disk is full": when another program took the reserve as soon as it was released, when the journal was from
0.1.0 and had no reserve, and when the disk had bytes but no inodes.

**Cause.** Delivering needs a seal, and a seal needed room in the log.

**Fix.** If that fails, the seal is committed to memory, with no new file, and is written as soon as there is room. The journal keeps its records until then. I first
thought of renaming the reserve into the log, but that does nothing for a tablet which has none.

**Test.** `a_tablet_with_no_room_at_all_delivers_and_counts_each_patch_once_whenever_it_crashes` in the runtime's `delivering.rs`, and the scripts
`full_disk_gives_reserve_away`, `full_tablet_from_the_earlier_release` and `tablet_out_of_inodes`.

**Cost.** A tablet that restarts before it has room makes the same seal again. If it has more to seal by then, its chain forks, as after a restore.
