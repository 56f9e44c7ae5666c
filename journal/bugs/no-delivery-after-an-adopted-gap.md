# A tablet never delivered again after plants had lost what it had let go of

**Found by** a model that tested `b026280d`.

**How it showed.** Two plants were restored, and adopted the tablet's shifts after the gap. Each later sync got 503, and the plant awaited that very tablet. A node that had never seen the tablet's first pack could take none of its shifts.

**Cause.** A survey leaves adopted suffixes out. So the next shift seemed to lack the adopted pack, which its writer still had and so never denied. The enrolment was only in the first pack.

The first guess, that the plant did not save the rest of the chain, was wrong.

**Fix.** What such a shift lacks is the gap before the adopted ones, and the writer's denial of that is remembered. Adopted shifts do not count against the tablet's share of the shelf, and plants assure the tablet of them. A tablet with a stump sends its enrolment to a node that has none of its chain.

**Test.** `budgets::gaps`, in the simulator.

**Cost.** Each later shift of that branch is adopted, so it shows a few seconds late, and stays on the plants' shelves.

**What stays.** A carrier keeps such a shift, since nothing tells it that a second site has the photos. `cases/known/carrier_keeps_adopted_shifts.py` is marked for that.
