# A reloaded file's rows were known only by its name and their line

**Found by** the tester `t-files3`, a model.

**How it showed.** A grown log counted twice under a new name, once it was begun anew, or with its newest row first. A footer that moved was flagged again.
A new DFQ line with one unchanged value was taken for the old one.

**Cause.** A row was old if any one of its values was recorded from that line, and a file had grown only if it had all that its name ever gave.

**Fix.** `pairing.rs` pairs rows with recorded ones, also on other lines. One result at one time of day is one measurement under any name.
Where values with no time of day leave it open, the file is refused.

**Test.** `rows_are_known_again_under_another_name_or_on_another_line`.

**Cost.** An undated sheet that repeats all of an earlier one on the same lines, and adds rows, needs `--again`. One that has both a new name and moved rows
is still saved whole, unless it adds a gauge.
