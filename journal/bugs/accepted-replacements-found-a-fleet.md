# Accepted replacements founded a fleet

The tester `starts`, a model, found it. Two plants that were replaced by `keygen`, `enrol --key` and `accept` during a split founded a fleet, and released a held part.

**Cause.** The enrolment's file did not say that it was a replacement, so `accept` marked the folder as a possible copy. One such folder let any lost store go on after 3.5 s.

**Fix.** The file has a second line, `first` or `replacement`, and only `first` lets a plant found a fleet. A copied folder also ends the wait of a lost store only if some plant has orders, since the copy of a new folder knows nothing.

**Test.** `lifecycle::a_replacement_founds_no_fleet_even_with_a_new_plant_whose_folder_was_copied`.

**Cost.** A plant that an earlier release enrolled by `--key`, and that has never been started, needs a running plant or `--start-alone`.
