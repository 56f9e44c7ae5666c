# An image of a plant's disk counted on the other side of a split

- **Found by:** A model that tested membership.
- **How it showed:** A machine was cloned, and the clone was first started during a split. Each side had a bare majority with it, and one released over the other's hold.
- **Cause:** Only a plant that is linked to both processes notices a clone, and none was.
- **Fix:** After each start, a plant helps no release until it has been linked to over half of the others. The rest are then too few to make a majority with its twin.
- **Test:** `an_image_that_is_first_started_in_a_split…` and `an_image_that_starts_beside_its_keepers…` in the simulator.
- **Cost:** Nothing in a fleet of even size. A bare majority of seven or more that has a restart must retire one plant before it releases. Fleets of three and five are spared that unless the
  start had `--start-alone`, since a lost site and one restart are ordinary there, as a tester showed, and their keepers are usually all the other plants. An end-to-end test of `revoke` started two of three alone, and now starts three of four.
- **The cost stays:** A restart could be spared if its disk noted that it had already run without the absent plants. But an image that is taken during the outage has that note too, and its plant may since have
  changed sides. `an_image_of_a_plant_that_has_changed_sides…` gives four plants the same bytes as the marked test `four_plants_of_seven_go_on_releasing_after_a_restart`, and there they must not release.
- **Still open:** An image can also [make the majority for a `retire`](old-image-helped-to-retire-a-holder.md).
