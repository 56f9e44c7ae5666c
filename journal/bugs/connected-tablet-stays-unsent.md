# A connected tablet counted a delivered photo as unsent

**Found by** a tester, a model.

**How it showed.** A wiped tablet that followed everything got a photo of its earlier life from a carrier. Both plants had it. But `unsent` stayed 1, and the tablet was not level, for as long as its link lasted.

**Cause.** A late photo counts as unsent until a plant answers for its chain again. The tablet's own tips were marked as being at two plants, so only a new link offered them.

**Fix.** Each round of offers to a plant also has the tablet's own tips that count as unsent.

**Test.** `a_photo_of_an_earlier_life_does_not_stay_unsent_at_a_connected_tablet`, in the simulator's `delivery/photos.rs`.

**Cost.** One more offer for each such tip. The count can stay up for one gap between offers, which is at most 48 s.
