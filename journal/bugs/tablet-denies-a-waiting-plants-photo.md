# A tablet denies a photo that its waiting plant has yet to get back

**Found by** a tester, a model.

**How it showed.** A tablet whose only peer was a wiped plant that was catching up answered 404 `no-such-photo` for a confirmed photo. That plant answered 503.

**Cause.** A plant's answer to a request for photos does not say whether it is ready, so the tablet takes a lack for final.

**Fix.** The tablet knows from the plant's hello and pings whether it is ready. It asks a ready plant first, and answers 503 if one that was catching up lacks the photo.

**Test.** `photo::tests::a_photo_that_a_waiting_plant_lacks_may_yet_come_and_a_ready_plant_is_asked_first`.
