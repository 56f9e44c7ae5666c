# A lost pack was not adopted while its writer went on recording

**Found by** a tester, a model.

**How it showed.** A plant lost its disk, and a tablet was restored. The tablet got its lost value back from another, built on it, and recorded five times a second. No plant showed any of that until it paused for 5 s.

**Cause.** A suffix that had just come left [doubt about all its writer's packs](unlisted-tick-was-denied.md), and there always was one.

**Fix.** A tablet's suffix leaves doubt only about packs from its own first number on. A twin of a lost pack still does, since a restored tablet seals its journal first.

**Test.** `stranded::a_lost_pack_is_adopted_while_its_writer_goes_on_recording`, in the simulator.

**Cost.** None.

**The same again.** Another tester, a model, found that a writer which builds on two lost shifts, or on one with a much higher number, was still adopted only once it paused.
Where only an entry was known to be missing, any new suffix of the tablet left doubt. Now a tablet's suffix leaves doubt about an entry only if one of its runs could hold that entry.
One that goes on from a listed suffix is no twin, and leaves doubt only about its own numbers. `cases/stranded/busy_writer_of_two_lost_shifts_is_not_adopted.py` shows it.
