# The manifests of `b026280d` could not be read

A model that tested `f2223b22` found it. No plant that had dropped history started after the upgrade.

**Cause.** The list of adopted orders had joined the manifest under format 1, and the sample era had been written again.

**Fix.** The list is format 2. Under format 1 it is worked out from the directories, and such an era is written again in its own form.

**Test.** `the_sample_era_reads_and_is_written_again_to_the_byte` has both manifests. `cases/upgrade/archives_open_whole.py`.

**Cost.** Until its next drop, an upgraded plant needs a few cached blocks to write a hold with no archive.
