# Form 3 left out a value that counts

**Found by** a tester, a model.

**How it showed.** A late void of an ended recall took a new value, and its gauge, off the form.

**Cause.** Each void of a gauge was taken to strike all values that stand before it.

**Fix.** A recall strikes by the reading's cut-off. If that leaves fewer values than the reading counts, none is struck, and the form says that some may not count.

**Test.** `recalls::form_3_keeps_a_value_that_counts_although_the_void_of_an_ended_recall_comes_after_it`.

**Cost.** The form still works out from the trail which values count, so a wrong clock can mislead it.
