# A restored tablet's file was always deferred

**Found by** the tester `operator`, a model.

**How it showed.** A restored tablet had sealed twice. Its `send --after` file had only the last pack, so the plant never admitted it.

**Cause.** A receiver with a higher seal was taken to have all of the chain. But a higher seal of the sender's own chain is on another life's branch.

**Fix.** In that case the file has the whole of the sender's own chain.

**Test.** `a_restored_tablets_file_has_all_of_its_shorter_branch`, in the simulator's `delivery.rs`.

**Cost.** Such a file repeats the packs from before the restore.

**Also tried, or left.** Another writer's fork is still sent as its last pack only, and `receive` then reports the missing cause.
