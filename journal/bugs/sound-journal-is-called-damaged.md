# `verify` calls a sound journal damaged when the note of its end is

**Open.** It is a false alarm, and loses nothing.

**Found by** the simulator, at seed 130180005 in the run at 71ad06a. The seed fails at 17f1268 too.

**How it showed.** A bit was flipped in `end-of-journal`, and the tablet recorded nothing more. `verify` said that its journal "is damaged past repair".

**Cause.** `verify` reads the journal as the next start would. With no sound note, a start takes about one sound end in 250 for a [possible loss](../../docs/storage.md#recovery-and-damage).
`verify` words that as a certain one. And the running tablet knows its journal's end, but does not write the note again until its next batch.

**What was tried.** No change to the product: it was frozen for the final run.

**Test.** `shelves::verify_passes_a_sound_journal_though_the_note_of_its_end_has_a_flipped_bit`, which is marked as expected to fail.

**The check.** It is right, and was given no excuse. So the seed still fails.
