# A plant whose disk was under half of its budget never dropped

**Found by** a model, as developer, which looked at plants for [a tablet's bug](full-tablet-never-freed-its-disk.md).

**How it showed.** Three plants with sound archives and the default budget filled their small disks, and refused orders for good.

**Cause.** A plant drops only while its store is over half of the budget, and sizes its files and eras by that budget.

**Fix.** A start lowers the budget to the room that the disk has for the store. Each decision to drop does the same, since another program may take room later.

**Test.** `cases/disk/plant_on_a_small_disk_never_drops.py`.

**Cost.** A plant that starts on a nearly full disk keeps the smaller budget until its next start, and reads more from the archive.
