# A part that was followed again counted as current at once

**Found by** an earlier tester, a model.

**How it showed.** A tablet dropped a released component, which was then put on hold. Offline, it followed the component again, and read its assembly as released with no warning.

**Cause.** Only the present list was asked whether a lane is kept current.

**Fix.** The tablet saves which parts it already held when they joined its list. Until a whole-history node has served that list, they count as those that are not followed do, and commands warn of them.

**Test.** `a_release_from_before_a_part_joined_the_list_counts_for_nothing_until_a_plant_is_met`, in the simulator's `delivery.rs`.

**Cost.** Adding parts looks each one up, and writes a second file. A sync with a work-list tablet, or a suffix file, does not end the doubt.

**Also tried, or left.** The web page of the part itself has no notice of this. It does have one whenever the tablet is not level with a plant.
