# A wiped plant was ready without orders that only the archive had

A model saw it in the trace of [seed 7702642](ready-after-a-leap-without-a-shelved-tick.md). The check had excused that start, since no plant had a copy. The plant answered without its orders until it leapt, one turn later.

**Cause.** A start waited for the archive only if it had no other plant to hear.

**Fix.** A plant that has lost its disk also waits if every plant that it has heard has restarted since it had this plant's ticks. If the latest era has history that no plant has, it leaps before it is ready.
An archive that hangs costs such a start 15 s, and a leap that cannot be made 30 s. A start beside one keeper that kept running does not wait.

**Limit.** A plant that a snapshot has put back does not know that, and does not wait. Every start after a power cut would otherwise depend on the archive.

**Test.** `eras::a_wiped_plant_is_not_ready_without_its_orders_that_only_the_archive_has`.
