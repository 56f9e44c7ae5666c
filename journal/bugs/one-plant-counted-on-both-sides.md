# A replaced plant or a clone counted on both sides of a split

**Found by** a model that tested b026280d.

**How it showed.** Both sides were three of five.

**Cause.** A name counted if any of its enrolments answered, and an enrolment if any of its processes did.

**Fix.** A replacement that counts puts the old plant out, and that one stays out. A plant that gets answers from two processes of one key puts one of them in doubt.

**Test.** `a_plant_does_not_count_beside_its_replacement` and `a_plant_that_was_seen_to_run_twice_counts_on_one_side_at_most_and_again_once_it_runs_once`

**Cost.** None without a clone. A copied folder that no plant has been linked to beside its original still counts, since it looks like a plant that has moved.
