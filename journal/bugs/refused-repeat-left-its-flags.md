# A refused repeat left its flags for good

**Found by** a model, as a developer, with random loads.

**How it showed.** A restored tablet refused the repeat of a keyed load, and flagged the file's failing parts. After a sync the call was answered as a repeat, but the flags stayed open beside the failures.

**Cause.** Only a load that was no repeat withdrew such flags.

**Fix.** A repeat does so too, on the parts that have its first saving.

**Test.** `loading::reborn::a_repeat_of_any_keyed_load_of_distinct_values_changes_no_reading`.

**Cost.** The first repeat after a restore reads its parts' rows.
