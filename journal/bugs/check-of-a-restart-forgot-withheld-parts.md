# The check of a restart forgot that a part can be withheld

The fault was in the simulator.

**Found by** seed 920024834 at a1ffae09: "node 9 answered deferred for no reason". We guessed that it was [the late end of a wait](served-part-waits-for-another-sync.md), and were wrong.

**Cause.** A tablet with a full disk had sealed in memory, and its clone started. `check_back_in_journal` then reads each part of that seal, to see that its patches are back.
One part had just joined the list and had only the tablet's own patches, so the tablet rightly withheld it. Every other read in the simulator knew that rule.

**Fix.** If the tablet may withhold the part, the check reads it at the basis of those patches. So it still demands that each is there.
