# A restored tablet's file was always deferred

**Found by** the tester `operator`, a model.

**How it showed.** A restored tablet had sealed twice. Its `send --after` file had only the last pack, so the plant never admitted it.

**Cause.** A receiver with a higher seal was taken to have all of the chain. But a higher seal of the sender's own chain is on another life's branch.

**Fix.** In that case the file has the whole of the sender's own chain.

**Test.** `a_restored_tablets_file_has_all_of_its_shorter_branch`, in the simulator's `delivery.rs`.

**Cost.** Such a file repeats the packs from before the restore.

**Later.** Another writer's shorter branch was sent as its last pack only, every time. A frontier now gives a locator of each chain in which its node has a gap, so the next file has the rest.
The test is `a_file_mends_the_gap_that_the_last_one_showed_in_another_writers_shorter_branch`. The first `receive` still fails, and names the missing cause. Locators of all chains would spare that,
but would make every frontier over ten times as long, and every file repeat about as much as its receiver is ahead.
