# A plant that a snapshot had put back did not wait for a failed archive

A model found it as a developer, by reading. The plant went on from the archive that answered, and was ready without a hold that only the failed one had.

**Cause.** A snapshot leaves no trace on the disk, so the plant took its start for a plain restart. It did so even after an archive had shown it an era that it had signed and now lacked.

**Fix.** Such an era is noted, and the plant then waits as a restored one does. The note outlasts the leap.

**Test.** The simulator's `a_plant_that_one_archive_shows_to_be_put_back_waits_for_the_other`. The cost is that wait.

**What no fix can do.** Take a lone plant that stops, and starts beside failed archives. Take another that worked on for a day, and was put back to the first one's disk.
Both have the same bytes and get the same errors. The first must work on recent and new parts, releases too, so the second does as well.
