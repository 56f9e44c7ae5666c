# A tablet's feed left a withheld part as current

**Found by** a model, as tester. A model found the last three rows as developer, by reading.

**How it showed.** A subscriber hears that a part is released and current, and pauses. The part leaves the work list and is held. The feed's last word on it stayed "released".

| what came between | cause | fix |
| --- | --- | --- |
| The part was let go of, and the tablet restarted or had followed everything. | Which parts had turned was only in memory. The feed started again, but named only what the log still had. | It then also pages through the names of all parts that were let go of. |
| The part was let go of while the feed was starting again. | The cursor already had the new list's digest. | A cursor says that it is starting again until it reaches the end. |
| The part was let go of and joined the list again, and a cut-off plant could not serve it. | The list was the same as before, so nothing had turned. | After any letting go, the feed looks at each listed part. |
| The tablet went on to follow everything, and so withheld the part. | `withheld` named only what was let go of. | It names each withheld part that has turned or changed. |

The library's listener ignored `withheld`. It now repeats its last word on such a part, with `stale`.
A part that the app had only read needed [a further fix](listener-misses-a-part-that-was-only-read.md).

**Other ways.** A 409 for the cursor broke ordinary subscribers. Saving the turns in a file would have left the limit on their number, and the change from following everything.

**Cost.** A subscriber that pauses across a change of list, a letting go and a restart is given each name that the tablet has ever let go of, once. If damage has taken those names, its cursor gets 409.

**Tests.** Four scripted tests in the simulator's `showing.rs`, and a subscriber with random pauses in its seeded one. `cases/feed/feed_forgets_a_part_let_go_after_a_restart.py` shows it on processes.
