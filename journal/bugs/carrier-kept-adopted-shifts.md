# A carrier kept shifts that plants had adopted

**Found by** a tester, a model.

**How it showed.** After plants had lost a tablet's old shifts, a carrier of that tablet's later shifts reached 37 MB with a budget of 4 MiB.

**Cause.** A carrier asked for assurance only of a seal that a plant had called safe. An adopted seal is in no log, so no plant did.

**Fix.** A plant answers that it adopts the branch. The carrier then asks about each shift and photo, since an adopted seal does not speak for those before it, and drops them up to the first that is not assured.
The plant asks its sureties for the ticks that adopted the shift, since one that was away has never seen the shift itself.

**Test.** `budgets::gaps::a_carrier_drops_adopted_shifts_once_two_sites_have_them_with_their_photos`, in the simulator.

**Cost.** A fourth outcome in protocol 5, and a round trip in such a sync.
