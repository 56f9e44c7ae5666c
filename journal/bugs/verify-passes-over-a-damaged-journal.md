# `verify` left a lost sector in a running tablet's journal

**Found by** a tester, a model.

**How it showed.** It said "sound", and a second sector later cost the patches.

**Cause.** It read the journal under an overlay, so the sector was restored only in memory.

**Fix.** It first reads the journal itself, which mends it and its parity.

**Test.** `verifying_a_running_tablet_mends_its_journal_on_the_disk` in the runtime's `losses.rs`.

**Cost.** The journal is read twice. `repaired_bits` does not count its repairs.
