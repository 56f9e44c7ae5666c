# A lost pack was not adopted while its writer went on recording

**Found by** a tester, a model.

**How it showed.** A plant lost its disk, and a tablet was restored. The tablet got its lost value back from another, built on it, and recorded five times a second. No plant showed any of that until it paused for 5 s.

**Cause.** A suffix that had just come left [doubt about all its writer's packs](unlisted-tick-was-denied.md), and there always was one.

**Fix.** A tablet's suffix leaves doubt only about packs from its own first number on. A twin of a lost pack still does, since a restored tablet seals its journal first.

**Test.** `stranded::a_lost_pack_is_adopted_while_its_writer_goes_on_recording`, in the simulator.

**Cost.** None.

**What stays.** Where only an entry is known to be missing, nothing says which pack it was in. Any new suffix of the tablet that built on it still leaves doubt, so that shift is called stranded only once the tablet pauses. That was not tried on real nodes.

**What is left (open).** Another tester, a model, found that a writer which builds on two lost shifts, or on one with a much higher number, is still adopted only once it pauses.
`cases/starts/busy_writer_of_two_lost_shifts_is_not_adopted.py` is marked for that. No fix was tried.
