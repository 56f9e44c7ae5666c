# Nobody closed a void whose plant had died

**Found by** the tester `laws`, a model.

**How it showed.** A plant that had not heard of a recall's end wrote an open void, passed it on, and died. The part read as recalled for good.

**Cause.** After its first pass, the sweep searched new history only for values that a recall covers.

**Fix.** It also looks at each lane that gets a void which differs from what the plant knows of that recall.

**Test.** `a_void_from_a_plant_that_had_not_heard_of_the_end_is_closed_by_another`, in the runtime's `gauges.rs`.

**Cost.** The sweep decodes the orders that it skims.

**What did not work.** The tester's script demands that the value counts, though its tablet took it while it had heard only of the open recall, and was warned
that it was void. Take the same steps with the value measured before the end, and the ending plant's clock a minute slow. Every entry is the same, and
[that value must be void](slow-plant-clock-undoes-recall.md). So no right product passes both. `cases/laws/recall_ends_after_a_takeover.py` replaces the
script. It keeps its steps and its limit, and demands that the void is closed, that a value which followed the end counts, and that the other does not.
