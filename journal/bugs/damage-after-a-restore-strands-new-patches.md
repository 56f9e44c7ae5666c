# Damage after a restore stranded new patches

**Found by** a tester of the laws, a model.

**How it showed.** A restored tablet saved more, and its journal lost a batch. A failing value after that batch waited for it for good, and the part read `in-work`.

**Cause.** The backup's sign `offered` kept the ids of the whole journal, also of what was saved later and so was never offered.

**Fix.** If the journal has a gap, its runs are moved in spite of the sign. [The laws count them once](backup-doubles-patches-with-new-ids.md).

**Test.** `cases/disk/damage_after_a_restore_strands_new_patches.py`.

**Cost.** The trail may show a patch twice. If it is the log that loses their causes, such runs still keep their ids and wait for those.
