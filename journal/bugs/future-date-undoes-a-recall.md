# Future date undoes a recall

The tester `known`, a model, found it. Values with a time that had not come yet counted after a recall.

**Cause.** A local time in the future became the present, and one with an offset was kept.

**Fix.** A time that is over a minute ahead refuses the file.

**Test.** `a_time_that_is_unreadable_ambiguous_or_yet_to_come_is_refused`.

**Cost and notes.** A wrong clock still goes unseen once its time has passed.
