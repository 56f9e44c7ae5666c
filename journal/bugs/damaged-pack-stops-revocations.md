# One damaged pack stopped the voids of every revocation

The tester who checked records, a model, saw it in the code. The search for a revoked writer's later entries ended at the first error, and dropped all that it had found, for every revoked writer.
Their measurements went on counting until the pack was mended.

The search now goes on past a pack or a lane that it cannot read, gives the orders that it has, and runs again later. `a_damaged_pack_stops_the_voids_of_no_other` shows it.
