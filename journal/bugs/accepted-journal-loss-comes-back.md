# Damage to sealed records was reported as lost patches, at every start

**Found by** a tester of the operator's tools, a model.

**How it showed.** A journal lost a sector of records that were sealed long before. The status said to record patches again, which would count them twice. Once the
loss was accepted it came back at the next start, and `verify` and `backup` failed.

**Cause.** The loss was recorded as the scan met it, before the note that cancels those records. That note then hid the gap, so the file was not written anew.

**Fix.** Only damage after the last note is recorded. A file with earlier damage is written anew.

**Test.** `damage_to_records_that_were_dropped_is_no_loss_and_does_not_stay` in the store's `parity.rs`.

**Cost.** None.
