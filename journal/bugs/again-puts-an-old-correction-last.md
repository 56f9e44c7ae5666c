# `--again` puts an old correction last

**Found by** a tester, a model. It came with [the fix that repeats no saved correction](again-repeats-a-saved-correction.md). The case passes at 1045e98.

**How it showed.** A file had a correction to 10.02 that was loaded already, and then a new one to 10.20, which fails. It was refused, and then loaded with `--again`.
The value and Form 3 read 10.02. The finding for 10.20 stayed open, so the part was not released.

**Cause.** The refusal saves only the new correction. `--again` leaves that one out and repeats the old one, and the last one counts.

**Fix.** [Loading as one transaction](../loading-a-file-again.md). A refusal saves nothing, and `--again` saves every line in order.

**Test.** `a_refusal_saves_no_correction_and_again_saves_every_line_in_order` in `crates/runtime/tests/replica/loading`.
