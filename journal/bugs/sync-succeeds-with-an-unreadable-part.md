# A sync succeeded though a followed part could not be read

**Found by** a model that tested `b026280d`.

**How it showed.** A tablet followed a part that it had let go of, and synced with a plant that lacked its hold. The sync gave 200, and the part 503.

**Cause.** Only a tablet that follows everything looked for withheld parts at a sync's end.

**Fix.** A tablet that has ever let go also looks, and the sync gets the part's refusal.

**Test.** `showing::a_sync_fails_if_its_plant_lacks_what_the_tablet_once_had_of_a_followed_part` in the simulator.

**Cost.** One more job at the end of each such tablet's sync, which looks up each followed part.
