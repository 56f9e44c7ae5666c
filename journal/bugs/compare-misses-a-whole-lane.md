# `--compare` passed an export that lacked a whole lane

A model found it, as the tester `laws`. An assembly's export without its cracked component was compared with a whole one, and the command
exited with 0.

**Cause.** Only lanes that both files carry were compared.

**Fix.** A lane that only one file has counts as left out by the other, with its status and its open findings first. If the two files are
exports of different parts, that goes only for the compared part's components.

**Test.** `a_whole_lane_that_is_left_out_counts`.

**Cost.** A tablet's honest export now differs from a plant's if it lacks a lane that the plant's carries.
