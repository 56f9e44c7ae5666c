# The check of an idle sync forgot the photos of deferred shifts

The fault was in the simulator.

**Found by** seed 910017367 at b7496013. A sync with "nothing missing" took two round trips, because the plant asked for two photos that the tablet did not have.

**Cause.** The photos were missing. A stranded shift on the plant's shelf cited them, and the tablet had lost its disk. The check passed over a plant whose log cited a lost photo, but did not look at the shelf.

**Why the plant goes on asking.** We considered having it remember that a tablet had none. But a tablet can get such a photo from a carrier, a file or a repeated call, with no new seal and no restart.
The question is the only way in which a plant learns of that, and it costs 34 bytes a photo.

**Fix.** The check counts the photos that the plant's log and shelf lack. It no longer passes over such a sync, and allows it one more round trip and the bytes of the question.

**Test.** `delivery::photos::a_lost_photo_of_a_deferred_shift_costs_each_sync_one_short_question_until_it_turns_up` pins both the cost and the delivery.
