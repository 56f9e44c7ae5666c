# A keeper with a cut log still vouches

The tester `plants`, a model, found it. After `verify` had cut a keeper's log, the keeper went on vouching, and a wiped plant released a
part over its own hold.

**Cause.** Only the process that cut the log dropped the note of whom it vouches for.

**Fix.** A plant drops that note at any start that finds a loss on record which is not marked as heeded. It marks it only after it has saved
the emptied note. That also covers folders that an earlier release's `verify` has cut.

**Test.** `keepers::a_keeper_that_lost_part_of_its_disk_does_not_count_as_heard_though_another_process_found_that`.

**Cost and notes.** An empty file for each loss.
