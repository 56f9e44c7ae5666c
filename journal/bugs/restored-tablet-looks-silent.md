# A restored tablet looked silent

**Found by** an earlier tester, a model.

**How it showed.** A tablet was restored and went on delivering. The status and the metrics still gave its last delivery before the restore.

**Cause.** Only the longest branch of its chain was looked at.

**Fix.** Each branch is, and the latest delivery is shown.

**Test.** `a_restored_tablets_last_delivery_is_on_its_shorter_branch`, in the simulator's `delivery.rs`.

**Cost.** Up to 64 witnesses are read for each branch of a forked chain.
