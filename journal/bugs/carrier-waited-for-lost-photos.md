# A carrier kept an archived shift whose photos were lost

**Found by** the simulator, in `photos` 840000110 at `cc89ba68`.

**How it showed.** Every plant had a shift, and wipes had taken the last copies of its eight photos. A carrier offered the shift at each sync, and was never told that it was safe. Nothing more was lost, but the carrier stayed over its budget.

**Cause.** A shift is safe if a second plant has each of its photos that the first plant holds. To learn that it does not hold a photo, a plant with a floor must look in its eras. That look-up may not wait, even for the cache on disk, so it began to load one block and answered "unknown".
With little room in memory, it never had all its blocks at once.

**Wrong guess.** We first took it that plants wait for a lost photo by design. They do not, as long as they have dropped nothing. And a test with no cache on disk passed with the fault,
since other plants' searches for the photos then fetch those blocks, which keeps them in memory.

**Fix.** The plant asks only whether the photo is on its own disk. A photo that is only in an era is archived, and a tablet may let go of an archived photo. The seed fails without the fix, and passes with it.

**Test.** `cold::a_carrier_lets_go_of_a_dropped_shift_whose_photos_are_lost`.
