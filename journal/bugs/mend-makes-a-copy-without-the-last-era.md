# `mend` made a copy that hid the last era

**Found by** a model, as a tester.

**How it showed.** The only archive had a flipped bit in its latest manifest. `mend` failed, but gave the new folder an id and the certificate of the era before. `verify` passed that folder, and a plant that was rebuilt from it read a held part as released.

**Cause.** `mend` went by the last era that it could read, and only afterwards reported the later one.

**Fix.** While the last era's manifest or certificate is sound nowhere, a place with no certificate gets none, and no id, without `--accept-loss`.

**Test.** `cases/archive/mend_makes_a_copy_without_the_last_era.py`.

**Cost.** None.
