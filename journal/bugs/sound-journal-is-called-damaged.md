# `verify` calls a sound journal damaged when the note of its end is

It was a false alarm, and lost nothing.

**Found by** the simulator, at seed 130180005 in the run at 71ad06a. The seed fails at 17f1268 too.

**How it showed.** A bit was flipped in `end-of-journal`, and the tablet recorded nothing more. `verify` said that its journal "is damaged past repair".

**Cause.** `verify` reads the journal as the next start would. With no sound note, a start takes about one sound end in 250 for a [possible loss](../../spec/storage.md#recovery-and-damage).
`verify` words that as a certain one. And the running tablet knows its journal's end, but does not write the note again until its next batch.

**Fix.** A running tablet writes the note again before `verify` reads the journal. On a stopped one, the message says that the journal *may be* damaged.

**Test.** `shelves::verify_passes_a_sound_journal_though_the_note_of_its_end_has_a_flipped_bit`.
