# A tablet denies a photo that its waiting plant has yet to get back (open)

**Found by** a tester, a model.

**How it showed.** A tablet whose only peer was a wiped plant that was catching up answered 404 `no-such-photo` for a confirmed photo. That plant answered 503.

**Cause.** A plant's answer to a request for photos does not say whether it is ready, so the tablet takes a lack for final.

**Fix.** None. The photo is not lost, and the same call gives it once the plant has it again.

**Test.** `cases/starts/tablet_denies_a_waiting_plants_photo.py`, which is marked as expected to fail.

**Cost.** None.

**Also tried, or left.** No code was tried.
