# A plant that took a tablet's name stopped the founding

- **Found by:** A model that tested the operator's tools.
- **How it showed:** One plant of a new fleet was first enrolled as a tablet by mistake. All four plants then waited for a plant that had kept its disk.
- **Cause:** Any earlier enrolment of its name made a plant a replacement, which starts as one that has lost its store.
- **Fix:** Only an earlier plant does. A name that was twice enrolled as a plant still waits, since the fleet's folder cannot know whether the first has run and acknowledged orders. The status then names `--start-alone`.
- **Test:** `a_plant_that_takes_a_tablets_name_has_lost_nothing` in `crates/runtime/src/folder/tests.rs`.
- **Cost:** None.
