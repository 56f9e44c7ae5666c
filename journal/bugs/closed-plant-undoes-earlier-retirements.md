# A closed plant undoes the retirements of the previous release (open)

**Found by** a tester, a model.

**How it showed.** Three plants of five were retired one by one under `e3b2326`, and the other two were upgraded. One closed plant was switched on. All three counted again, and releases stopped. That release itself goes on releasing.

**Cause.** Its note does not say which retirements were [agreed](closed-plant-brings-back-others.md), so none is taken to be.

**Test.** `cases/starts/closed_plant_undoes_earlier_retirements.py`, which is marked as expected to fail.

**Left.** No fix was tried. Taking them all as agreed would let a site that went on alone retire the fleet. Retiring the closed plants once more should end the wait.
