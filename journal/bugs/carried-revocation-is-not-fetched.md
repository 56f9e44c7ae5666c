# A tablet does not fetch a revocation that it has carried

**Open.** A restart of the tablet and a sync end it.

**Found by** the simulator, at seed 130058564, in the final run at 1045e98: a sync with nothing missing took two round trips (P7). The seed fails in the same way at 17f1268 and c25219a.

**How it showed.** An fsync failed while a tablet imported a file with a decree and other writers' packs. From then on the plant offered the root's pack at each sync, and the tablet answered that it held it, though its log did not.
That answer made the second round trip. In the test the decree revokes a plant. After three syncs with a good plant, the tablet still syncs with the revoked one, which has not heard of the decree.

**Cause.** A decree that the log refuses goes to the shelf with the rest of the file. The tablet delivers it and lets go of it, as of any pack that it carries.
It remembers in memory what it has let go of, so as not to fetch it again. That is wrong for a root's pack, which belongs in every log.

**What was tried.** Two changes to `Held::outcome_of`. Neither was kept, and the product was frozen for the final run.

- Not counting what was let go of if `Node::is_root` holds changed nothing, in the test or the seed. It seems not to know a root that has no pack in the log.
- Never counting it made the sync fail with "the peer did not send what it offered". By the code, `Held::unadmitted` also names such a pack to the peer as held.

A fix would keep a root's pack out of what is remembered, or admit it from the shelf before it is let go. Only a root's first pack was tested. By the code, `outcome_of` says the same of a later one.

**Test.** `delivery::revoked::a_tablet_fetches_a_revocation_that_it_could_only_carry`, which is marked as expected to fail. It also demands that the decree comes after a restart.

**The check.** It is right, and was given no excuse. So the seed still fails, and a rare new one may.
