# A new file was refused as already recorded

A model that tested the file readers found it. Characteristics 11 and 12 were taken for 1 and 2, hole B for hole A, and G-12 for G-1.

Names were compared as substrings, and the sample, the inspector and new failures were not compared at all.

Whole names are now compared, with the sample, inspector and time. A file of another name that adds a failure is new. `another_file_is_not_taken_for_one_that_is_recorded` shows it.

A renamed file from which 0.1.0 dropped a failure then counted twice, until [a later fix](upgrade-reload-misjudged.md).
