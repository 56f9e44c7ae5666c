# A refusal parted a value from its extremes

**Found by** a tester, a model.

**How it showed.** A refused file's failing value was saved, and `--only-new` then left out its passing `min` for good. If only the `max` failed, the value was saved later, and its withdrawal left the `max` standing.

**Cause.** A refusal saved single patches. The laws tie an extreme to the value just before it, and reloading takes the extreme of an old value for old.

**Fix.** A new value and its extremes are saved together if any of them fails.

**Test.** `refused_file_loses_a_passing_extreme` and `refusal_parts_a_value_from_its_extremes`, in `cases/clients`.

A flag that a refusal had saved also made its row's value take the sample `2`. Only measurements take samples now: `a_flag_that_a_refusal_saved_takes_no_sample_from_its_value`, and the script `flag_of_a_refused_row_takes_its_sample`.

**What did not work.** An undated value that was saved so answered no rework, even if `--again` followed: `again_after_a_refusal_answers_no_rework`. So where a passing patch of the row would answer a rework, a refusal saves only those that fail.

**Cost.** Such a failing `max` outlives its value's withdrawal. But that withdrawal also opens the rework again.

**What stays.** If the value itself may be old, a refusal saves only its new failing `max`, and `--again` saves the value apart. Saving the value at the refusal could count it twice, and saving neither would let the part be released meanwhile. Nothing else was tried. `cases/clients/failing_max_of_a_repeated_value_stands_alone.py` is marked for that.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
