# A new patch on a part that was let go of was lost, or read as older

**Found by** a model that tested `b026280d`.

**How it showed.** With no fault, a new tag was in no reading, a second equal count had the first one's id, and a new value was shown as older than the last.

**Cause.** The lane began again at height 1 with no parents, under the same nonce.

**Fix.** Such a patch begins a higher [round](../rounds-and-births.md), which has a nonce of its own. Laws 5 order values by their rounds first.

**Test.** `budgets::rounds` in the simulator, and the verifier's `test_repeats.py`.

**Cost.** Each later run of patches in that lane has 32 more bytes before compression. The trail still goes by position, so it lists the new patch early.
