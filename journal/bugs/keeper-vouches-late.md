# A keeper's late word counted for what it had held before

**Found by** a tester, a model, as a lead from reading the code. The fixer showed it in the simulator.

**How it showed.** A restored keeper was still fetching a plant's ticks when that plant lost power and was rolled back. The plant heard the keeper without them. The keeper then got them from a third plant, and the plant became ready without 100 orders of two copies.

**Cause.** The keeper came to vouch through its link to the plant's last start, and said so on the new link. But a start fetches only what a plant held at its hello.

**Fix.** After its hello, a keeper vouches on a link only once the peer is ready, or if it had all the ticks at that hello.

**Test.** `keepers::a_keeper_that_vouches_late_does_not_count_for_what_it_held_before`.

**Cost.** That rare start waits for the other plants, or for a new link to the keeper.

**What was guessed wrongly.** The first test passed with no fix. Its keeper became ready meanwhile, and a start opens such a link again.
