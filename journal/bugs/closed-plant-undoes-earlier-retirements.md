# A closed plant undoes the retirements of the previous release (open)

**Found by** a tester, a model.

**How it showed.** Three plants of five were retired one by one under `e3b2326`, and the other two were upgraded. One closed plant was switched on. All three counted again, and releases stopped. That release itself goes on releasing.

**Cause.** Its note does not say which retirements were [agreed](closed-plant-brings-back-others.md), so none is taken to be.

**Test.** `cases/starts/closed_plant_undoes_earlier_retirements.py`, which is marked as expected to fail.

**Why it stays.** Two histories leave the same bytes at the three plants that meet. In one, three plants were closed in turn. In the other, two plants were cut off and retired the three, which went on and took a hold, and one of those
three has come over with a snapshot of its disk. Releasing is wrong in the second, so the plants wait, and the status names those that they wait for. The case shows that retiring them once more ends the wait.
It is the same if one plant of this release retires all the others at once, and one returns empty.
