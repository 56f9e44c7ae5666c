# The first plant, rolled back

The tester `known`, a model, showed this listed limit on real processes. A plant that was put back to an image from when it was alone released over its own hold before the fleet dialled it.

**Cause.** An established plant that knew of no other was ready at once.

**Fix.** A plant that knows of fewer than four, and hears none that is ready, waits 3.5 s to be dialled.

**Test.** `founding::an_image_from_when_the_plant_was_alone_waits_to_be_dialled`. The test of a fleet of one demanded a start within 100 ms, and now demands the wait and a start just after it.

**Cost.** A fleet of one to three that starts cold takes 3.5 s longer. If the fleet is also out of reach, the plant still cannot tell itself from a fleet of one.

**What else was tried.** The test of spreading past two paused hubs then failed, at 2,421 ms against 2,200. The first guess was this wait, which at first applied to fleets of any size, but narrowing it changed nothing. The second was the moment between two pings, and the test was loosened to five such moments. The tester `t-starts` showed that this was wrong: the last release meets the limit at nearly every moment. It is the draw of the world that matters. Over eight worlds, four plants and three moments, the last release's worst time is 2,424 ms, and this build's is 2,101. The test is as it was again, and passes. A test in `roaming.rs` looked once for loose lanes to be gone, which the longer start had given time to be listed, and now waits for that.

**Seen once more.** On a busy machine, one run of seven released over the hold though the fleet was up. A later try started such an image 120 times on four cores, at a load of 145 to 180 on the machine's 32. The fleet dialled within 0.3 s each time, and no release was accepted. With the three other plants paused for 2 s from the start, none was accepted either. With a pause of 4.5 s, the first release was accepted, after 3.5 s. So a stall is enough to explain the sighting, and it is [the limit of snapshots](../../spec/assumptions.md#images-and-snapshots).
