# A long-retired plant stopped a majority's releases

**Found by** the tester `t-starts3`, a model.

**How it showed.** Switching it on stopped every release while most of the plants that it last knew were down.

**Cause.** The fix for [a returning site](lone-site-returns-to-a-minority.md) kept the set of each side, also of one whose roster was merely old.

**Fix.** A roster that has no news for the other leaves no set. Nor does it keep any, if the other has retired its plant. That second step was missed at first, and the fix for [strangers](stranger-joins-a-minority.md) brought the old set back.

The second step at first applied wherever the peer had no sets. The tester `t-core4`, a model, then got a release over a hold by breaking a first link once.

**Test.** `cases/upgrade/old_plant_stops_a_majoritys_releases.py`.

**Cost.** None.
