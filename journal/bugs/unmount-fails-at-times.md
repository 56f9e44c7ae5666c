# A case failed at times as it unmounted its disk

**Found by** CI, and traced by a model.

**How it showed.** `full_plant_looks_healthy` ended with "Device or resource busy" in 7 of 120 runs.

**Cause.** A file system stays busy for about 0.1 s after its last user was killed and reaped.

**Fix.** Every case mounts through `cases/mounts.py`, which unmounts lazily.

**Test.** Those cases.

**Cost.** None.
