# After the manual's rebuild, no plant counted

- **Found by:** A model that tested 210a56ac.
- **How it showed:** Every disk was lost. The plant that was started alone had its usual `--peer` options, and `retire --force` answered that nobody counts.
- **Cause:** A plant that is started alone founds nothing while a `--peer` is silent.
- **Fix:** That wait ends once the plant has forced others out.
- **Test:** `a_plant_that_has_forced_the_others_out_of_a_wiped_fleet…` in the simulator.
- **Cost:** None.
