# A file left out photos that its receiver lacked

**Found by** the tester `operator`, a model.

**How it showed.** A site had a pack without its photo. `frontier`, `send --after` and `receive` all succeeded, and the photo stayed missing.

**Cause.** Photos went only with packs that the receiver lacked, and a frontier did not name missing photos.

**Fix.** A frontier has `photos_missing`, and `send --after` adds those that the sender has.

**Test.** `a_file_has_the_photos_of_packs_that_its_receiver_got_without_them`, in the simulator's `delivery.rs`.

**Cost.** A frontier file grows by one id for each missing photo, and an earlier release refuses one that has any.
