# A delivered photo counted as unsent

**Found by** a tester, a model.

**How it showed.** A whole-history tablet had a photo from another tablet. It fetched from a plant a later shift that cited the same photo, and `unsent` was 1 until the next sync.

**Cause.** A pack from a plant raised the mark of packs, and not that of photos.

**Fix.** It raises both if the photos before it are delivered. If that answer is still to come on the same link, the answer covers it.

**Test.** `a_delivered_photo_is_not_unsent_because_a_pack_from_the_plant_cites_it_again`, in the simulator's `delivery/photos.rs`.

**Cost.** None.
