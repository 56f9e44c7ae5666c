# A plant that was catching up denied a photo once any peer was linked

**Found by** a tester, a model.

**How it showed.** A wiped plant that waited for its keeper answered 404 `no-such-photo` for a confirmed photo, if a tablet without that photo was linked.

**Cause.** [The first fix](photo-is-denied-while-catching-up.md) covered only a fetch that failed. A fetch from a peer that lacks the photo ends well.

**Fix.** A plant that was not ready answers `catching-up` whenever it cannot give the photo.

**Test.** `cases/archive/waiting_plant_denies_a_photo.py`, which failed before.

**Cost.** None.
