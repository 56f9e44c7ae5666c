# A plant whose disk was under half of its budget never dropped

**Found by** a model, as developer, which looked at plants for [a tablet's bug](full-tablet-never-freed-its-disk.md).

**How it showed.** Three plants with sound archives and the default budget filled their small disks, and refused orders for good.

**Cause.** A plant drops only while its store is over half of the budget, and sizes its files and eras by that budget.

**Fix.** A start lowers the budget to the size of the disk. Each decision to drop goes by the room that the store has then, since another program may take some.
The first fix used that room at the start too. A model that tested it saw a plant keep a small budget after the room was back.

**Test.** `cases/disk/plant_on_a_small_disk_never_drops.py`, and `budget_stays_small_after_a_full_start.py` beside it.

**Cost.** A plant whose disk another program fills drops half of its store, and reads more from the archive.
