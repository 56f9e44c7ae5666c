# A full plant read a held part as released

**Found by** a model that tested `b026280d`.

**How it showed.** A full plant refused a small shift. Another plant's order built on that shift, so none of that plant's later holds arrived.

**Cause.** The reserve took ticks and no shifts. And a plant that knew that it lacked history answered as if it did not.

**Fix.** A quarter of the reserve takes shifts that other plants have. A tablet's own delivery is still refused, since it can turn to another plant. No reserve is enough for long, so
a plant whose disk has refused another plant's history also refuses to read a released part.

**Test.** `a_full_plant_takes_a_hold_whose_chain_builds_on_a_small_shift` in the simulator's `filling.rs`, and the test after it.

**Cost.** Such a plant reads no released part, though most are still good. Shifts may leave only 1 MiB for other plants' ticks. Each shift from a tablet takes one more `fstatvfs`.
