# A restarted plant did not refer the tablets that knew it

**Found by** an earlier tester, a model.

**How it showed.** A plant was catching up over a slow line. A tablet that had synced with it before waited for that, although three mates were ready.

**Cause.** A tablet offered to follow a referral only if it had no token from that plant. It cannot know that a restart has made its token useless.

**Fix.** Every sync offers it, and says whether its list is new to the plant. A plant that is catching up refers them all, and a busy one only those with new lists, as before.

**Test.** `a_plant_that_is_still_catching_up_refers_the_tablets_that_knew_it`, in the simulator's `referrals.rs`.

**Cost.** A field in the hello.
