# A plant with a full disk looked healthy

**Found by** a tester, a model.

**How it showed.** A plant's disk filled with other plants' history. It heard of no more holds, and `/health` stayed 200.

**Cause.** The failures only set a timer for the next download.

**Fix.** That timer keeps its cause. While a plant lacks packs that its disk refused, `/health` fails and the status has `disk_problem`. The same holds with under 64 KiB free.
Free room alone would not do: a refused download is removed again, so the disk can have megabytes left while nothing more arrives.

**Test.** `cases/disk/full_plant_looks_healthy.py`, also after a restart, and until there is room again.
