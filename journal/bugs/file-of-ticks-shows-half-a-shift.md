# A shift was shown in half for sharing a file with a stranded tick

**Found by** the tester `adoption`, a model.

**How it showed.** A plant's file of ticks and shifts was stranded, and a tablet built on one of its ticks. The plant showed an inspector's
pass and not the failure in the same shift, though the inspector had the whole pack.

**Cause.** A suffix with any seal of a plant counted as a tick, and whatever can be read of a stranded tick is adopted if a tablet needs it.

**Fix.** Files are [cut before they are shelved](stuck-file-blocks-later-shifts.md), so a tick is only ever a tick. For the same reason
`adopt --name` no longer gives up other writers in the same file.

**Test.** `a_shift_is_not_shown_in_pieces_for_having_come_in_one_file_with_a_stranded_tick`, in the simulator's `adopting.rs`.

**Cost.** That of the cutting.
