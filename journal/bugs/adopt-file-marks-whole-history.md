# `adopt FILE` marked whole shifts as pieces

**Found by** a model, while it built adoption.

**How it showed.** A tablet's file of causes also has the tablet's own runs. They were marked as pieces of a lost shift, though the plant held
their pack and admitted it a moment later.

**Cause.** Only adoptions that the plant chose itself looked for suffixes that are whole.

**Fix.** An operator's file is compared with the suffixes that wait, by the same code.

**Test.** `an_operators_file_of_causes_marks_no_shift_that_the_plant_holds_whole`, in the simulator's `adopting.rs`.

**Cost.** None. A shift whose pack the plant has never been given is still marked, since nothing shows that it is whole.
