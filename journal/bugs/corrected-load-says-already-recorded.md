# A load with a corrected option recorded nothing

A model that tested the file readers found it. After `--blank-gauge none`, a load with `above` exited 0, and the recall missed the part.

The key does not cover the newer options, and a known key meant success.

The load is now compared with the part's trail, and refused with the line that differs. `a_file_counts_once_however_it_comes_and_whichever_release_loaded_it` shows it.

`--again` adds the new reading and leaves the old values, which must be withdrawn by hand.
