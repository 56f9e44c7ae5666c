# Delivered patches counted twice after two losses

**Found by** a tester of disks, a model.

**How it showed.** A tablet lost the end of its journal, and the lane that a delivered count built on. Every node then read 2 for that count of 1.

**Cause.** The journal's note that the count was sealed had gone, and the cut had moved its shift to the shelf. The start looked only in the log, took the count for
unsent, and gave it a new id.

**Fix.** A patch that may have been sealed keeps its id. The start also looks on the shelf. If the shift is lost too, and a lost batch may have had the note, the run is
sealed onto the shelf as it is, and travels from there. So it is after a seal in memory, and in a backup, which leave the sign `offered`. No patch gets a new id while a full disk holds up the rescue of its causes.

**Test.** `delivered_patches_count_once_though_the_journal_loses_its_end_and_the_log_their_causes` and the two after it, in the runtime's `wide_damage.rs`.

**Cost.** Such a run is not read on the tablet until its lane is fetched again. If no copy of its causes is left, it is stranded, where it used to arrive under new ids.

A snapshot leaves no sign, and nor does a seal in memory on a disk that can make no file. Then the patches get new ids, and [the laws count them once](backup-doubles-patches-with-new-ids.md).
