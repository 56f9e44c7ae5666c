# A journal that was written again was one batch

A tester, a model, found it. After one lost sector, a second cost an offline tablet all of its 300 calls.

**Cause.** Damage costs a batch, and a start after damage wrote the whole journal as one, with one record for each run. So did a backup, and a start that dropped sealed records. The shelf's compaction did the same to its suffixes.

**Fix.** The journal knows what each batch held, and is written again in the same batches. The new file gets its name last, so a crash leaves the old or the new. The shelf copies at most 16 KiB, or one suffix, in a batch.

**Test.** `wide_damage::a_journal_that_was_written_again_loses_only_the_calls_that_damage_hits`, `shelf::damage_after_a_compaction_leaves_most_suffixes`, and the script `rewritten_journal_is_one_batch`.

**Cost.** A start parses the journal once more. A compaction of the shelf syncs once for each batch.

**What went wrong.** A compaction that ran out of room kept the batches that it had copied, so the disk stayed full. A tester, a model, found that. A copy that may not fit is now one batch, which gives
its room back, and whose suffixes share their fate. If something else fills the disk during a copy, the copied batches still stay. The tests are `shelf::a_compaction_that_does_not_fit_gives_its_room_back` and the script `failed_compaction_fills_the_disk`.

**What was rejected.** Batches of a fixed size would part a call from its photo or its key.
