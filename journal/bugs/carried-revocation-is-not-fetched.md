# A tablet did not fetch a revocation that it had carried

**Found by** the simulator, at seed 130058564, in a run at 1045e98: a sync with nothing missing took two round trips (P7). The seed fails in the same way at 17f1268 and c25219a.

**How it showed.** An fsync failed while a tablet imported a file with a decree and other writers' packs. From then on the plant offered the root's pack at each sync, and the tablet answered that it held it, though its log did not.
That answer made the second round trip. In the test the decree revokes a plant. After three syncs with a good plant, the tablet still syncs with the revoked one, which has not heard of the decree.

**Cause.** A decree that the log refuses goes to the shelf with the rest of the file. The tablet delivers it and lets go of it, as of any pack that it carries.
It remembers in memory what it has let go of, so as not to fetch it again. That is wrong for a root's pack, which belongs in every log.

**Fix.** The shelf notes which of its writers are roots, and never names their packs among those that it has let go of. So the tablet fetches such a pack at its next sync after it has delivered it.

**What failed first.** Two changes to `Held::outcome_of`.

- Not counting what was let go of if `Node::is_root` holds changed nothing, in the test or the seed. It seems not to know a root that has no pack in the log.
- Never counting it made the sync fail with "the peer did not send what it offered". By the code, `Held::unadmitted` also names such a pack to the peer as held.

**Test.** `delivery::revoked::a_tablet_fetches_a_revocation_that_it_could_only_carry`, which failed before. The seed passes too.

**Cost.** One more fetch of that pack.
