# Nobody closed a void whose plant had died

**Found by** the tester `laws`, a model.

**How it showed.** A plant that had not heard of a recall's end wrote an open void, passed it on, and died. The part read as recalled for good.

**Cause.** After its first pass, the sweep searched new history only for values that a recall covers.

**Fix.** It also looks at each lane that gets a void which differs from what the plant knows of that recall.

**Test.** `a_void_from_a_plant_that_had_not_heard_of_the_end_is_closed_by_another`, in the runtime's `gauges.rs`.

**Cost.** The sweep decodes the orders that it skims.

**What did not work.** The tester's script still fails, at its second demand. The void is closed, but the script wants the value to count, and its
tablet took that value while it had heard only of the open recall. Nothing but two clocks tells that value from [a recalled
one](slow-plant-clock-undoes-recall.md), so it stays void. The test makes both demands, of a tablet that had heard of the end.
