# Sound measurements that an earlier release set aside stayed lost

**Found by** a tester, a model.

**How it showed.** The release before had given up a whole shift for one sector of its photo. The upgraded tablet delivered none of its 4,002 patches, and
told the operator to remove their only copy.

**Cause.** Nothing read the files `damaged-log-*`.

**Fix.** A tablet's start reads each such file once, as a log of its own, and shelves what is sound. That is then rescued like the remains of a new cut.

**Test.** `cases/upgrade/set_aside_measurements_stay_lost.py`, which needs the earlier release and so is run by hand.

**Cost.** A measurement that was recorded again after the loss is now there twice. Abridged packs in such a file cannot be read, and a plant's files are not read.
