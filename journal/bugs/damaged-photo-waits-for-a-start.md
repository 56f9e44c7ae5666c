# A plant did not fetch a damaged photo again

**Found by** a tester of disks, a model.

**How it showed.** Reads of the photo got 503 until someone restarted the plant, though a peer had it.

**Cause.** A photo's pack has no seal and differs from node to node, so no copy can mend it in place. It must be cut out, and only a damaged sealed pack made a plant do that.

**Fix.** A plant with such damage starts again by itself, once it is linked to another plant and has room for the cut.

**Test.** `a_running_plant_gets_a_damaged_photo_back_from_a_peer` in the simulator's `delivery.rs`, and the script in `cases/disk`.

**Cost.** The plant is away for a start that reads its whole log.
