# A keeper with a damaged shelf still vouches

The tester `starts`, a model, found it. A keeper lost a shelved tick and went on vouching, so its wiped writer released a part that it had
held.

**Cause.** Vouching looked only at cuts of the log.

**Fix.** Any loss from the shelf counts. If a running plant finds one, it empties its note and closes its links to other plants, so that
they hear it anew.

**Test.** `keepers::a_keeper_that_lost_part_of_its_disk_does_not_count_as_heard_though_another_process_found_that` and
`vouch::tests::a_plant_that_finds_its_shelf_damaged_takes_its_word_back`.

**Cost and notes.** After such a loss the plant's start waits as a restored one does, even if the lost suffix was no longer needed.
