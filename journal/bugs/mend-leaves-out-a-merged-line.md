# `mend` left out a line of eras on which a backup rested

A model found it as a tester. A plant was backed up on the losing side of a split, and the archives were later moved with `mend`. The restored plant never became ready.

**Cause.** `mend` copied a rival line only until it was merged. A leap from that line reads it at any later time.

**Fix.** `mend` copies every line, which costs their room. The test is the simulator's `mend_copies_a_merged_line_of_eras_on_which_a_backup_rests`.
