# A carrier that had a pack never took its photo

**Found by** the tester `tablets`, a model.

**How it showed.** A carrier got a pack from a tablet that lacked its photo. The writer's own syncs with that carrier then succeeded, and the photo
stayed on the writer.

**Cause.** A carrier got photos only inside a pack's suffix, and asked for nothing once it had the tip. A node that deferred a pack did not ask for
its photos either.

**Fix.** The shelf's index knows which cited photos each suffix came without. Every node asks for those when the chain is handed over, and the sync
waits for them. A carrier's file includes them.

**Test.** `a_carrier_takes_the_photo_of_a_pack_that_it_got_without_it` and `a_plant_takes_the_photo_of_a_shift_that_it_defers`, in the simulator's
`delivery/carriers.rs`.

**Cost.** A photo that comes after its pack goes into the carrier's log, and stays there when the pack is let go.
