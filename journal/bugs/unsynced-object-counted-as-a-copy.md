# An object that was never synced counted as a copy

A model that tested `b026280d` found it. Syncs of folders failed, the plant dropped a hold, and a power cut took its copies.

**Cause.** The write had failed after the rename, so the next try read the object back.

**Fix.** A copy that is found is synced before it counts.

**Test.** `an_object_whose_name_was_never_synced_is_no_copy`, `eras::nothing_is_dropped_into_folders_that_cannot_be_synced`, and a fault of the simulator.

**Cost.** Four syncs with nothing to write, for each object of a folder that is attested, published or dropped.
