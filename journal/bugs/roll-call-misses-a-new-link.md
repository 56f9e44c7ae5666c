# A roll call missed a plant that linked during it

- **Found by:** Two seeds, in which a new fleet was still not founded five seconds after all its plants had met.
- **How it showed:** `twinlaw found` waited 5 s and called a linked plant silent. With `--force`, it forced that plant out.
- **Cause:** The roll was called on the links of that moment. Two plants that dial each other at once replace their first link, and the question went with it.
- **Fix:** While `found` waits, each new link is asked too.
- **Test:** `a_roll_call_is_put_to_a_plant_that_links_during_it` in [founding.rs](../../crates/sim/tests/sim/founding.rs).
- **Cost:** None. `retire` still asks only once.
