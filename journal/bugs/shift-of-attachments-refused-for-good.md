# A tablet sealed a shift that every plant refused

The tester `stress`, a model, recorded seven million notes with attachments offline. Every sync then got 422, and a later failure never reached a plant.

The tablet cut shifts by their bytes and runs. The plant also counted 80 bytes of memory for each citation of a photo, against 512 MiB for the whole shift.

The tablet now weighs a run by the store's own count, `patch_run_fact_bytes`. A photo that a pack cites again is no longer counted again, which also lets in such a
shift that an earlier release has sealed. The tests are `a_shift_of_attachments_is_cut_by_the_memory_that_a_plant_counts` and
`citing_a_photo_again_takes_a_plant_no_more_memory`.

A backlog with many attachments or long names is cut into shifts sooner. A shift with millions of different photos that an earlier release has already sealed is still refused.
