# A node with damage and a full disk did not start

**Found by** testers of disks, models.

**How it showed.** A tablet exited at every start, with a sound crack in its journal. So did a plant that had lost its index too.

**Cause.** A start that meets damage must cut the log, and a cut needs room.

**Fix.** If the disk has none, the same recovery runs on a `StandIn`, which keeps every change in memory. It then refuses every write, as a full disk does, so nothing is
acknowledged that only memory has. A tablet seals in memory and delivers. The node starts again by itself once there is more room. The header that replaces a lost one
now takes its nonce from the journal's bytes, so that each such start gives the same ids.

**Test.** The runtime's `no_room.rs`, and the scripts `full_tablet_with_damage_never_starts`, `damaged_tablet_out_of_inodes` and `full_plant_without_its_index`.

**Cost.** Such a start may write up to half of the machine's memory, or of its cgroup's limit. A tester found that the limit was at first ignored, so that the start could be killed. No test sets one. 1 GiB is enough for some 200 MB of log after the damage, and was
the limit on any machine until `full_tablet_with_a_long_log_never_starts` showed it. It has since been made to [need far less](no-room-and-no-memory-for-a-cut.md). It also tries the disk twice first.

**What else was tried.** My first fix waited only for more free bytes, so a tablet that had run out of inodes never tried again.
Serving only what lies before the damage needs no memory. But a lone plant would then answer without its later holds.
