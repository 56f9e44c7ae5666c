# The photo of an adopted shift stayed unsent

**Found by** the tester `t-record`, a model, in one run on real processes.

**How it showed.** Nine tablets stayed at `unsent` 3, and every plant at `photos_missing` 3.

**Cause.** A tablet took a plant to have a pack's photos only if the plant had admitted that pack. A shift that is adopted or stranded stays on the shelf, so its photos were counted for ever.

**Wrong guess.** That plants never took those photos. In the script they do. The same run had three photos whose every copy was destroyed, which would explain `photos_missing`. Its folders are gone, so that is not proved.

**Fix.** A plant's answer for a shelved pack speaks for its photos too. If it has yet to ask for some, it says so and answers again, as for a pack that it has admitted.

**Test.** `the_photo_of_a_shift_that_a_plant_cannot_admit_is_unsent_just_until_that_plant_has_it`, in the simulator's `delivery/carriers.rs`.

**Cost.** Two more messages for a shelved pack whose writer's photos the plant lacks.
