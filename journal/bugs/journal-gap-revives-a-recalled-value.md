# A gap in a journal made a recalled value count

**Found by** a tester, a model.

**How it showed.** A batch with a run's header was lost. A void value after it counted, and the part was released.

**Cause.** The entries after the gap were joined to the run before it, whose header had seen the recall's end.

**Fix.** They are joined only if their ids show that they belong there. Else they get a header of their own, and each record now says what that had seen. To leave
it empty would void sound values, also failing ones. An earlier release's journal has neither, so there they are joined only to a header that has seen nothing.

**Test.** `a_run_whose_header_is_lost_takes_nothing_from_the_header_of_the_run_before` in the runtime's `wide_damage.rs`, and the script in `cases/disk`.

**Cost.** A byte in most records. In an earlier release's journal, values after a gap may become void.
