# A restored tablet's file was always deferred

**Found by** the tester `operator`, a model.

**How it showed.** A restored tablet had sealed twice. Its `send --after` file had only the last pack, so the plant never admitted it.

**Cause.** A receiver with a higher seal was taken to have all of the chain. But a higher seal of the sender's own chain is on another life's branch.

**Fix.** In that case the file has the whole of the sender's own chain.

**Test.** `a_restored_tablets_file_has_all_of_its_shorter_branch`, in the simulator's `delivery.rs`.

**Cost.** Such a file repeats the packs from before the restore.

**Later.** Another writer's shorter branch was sent as its last pack only, every time. A frontier now has 4 bytes of some seals before each tip, each an eighth further back than the last.
So the first file has the whole branch. The tests are `one_file_has_all_of_another_writers_shorter_branch` and `a_file_repeats_little_of_a_chain_in_which_its_receiver_is_further_on`.
A frontier grows by up to about 1 kB a chain, and reads that many seals. A first fix gave a locator only for a chain with a gap, so the first `receive` failed. A file now repeats at most an eighth of the packs by which its receiver is ahead.
