# Notes that were deleted went unseen

**Found by** a model, by reading.

**How it showed.** In a test: a node started without them and reported nothing. A tablet then also took its log to have no loose heads.

**Cause.** No file of notes also means that none were ever written.

**Fix.** An empty file `has-notes` tells the two apart, and missing notes count as damaged ones.

**Test.** `a_small_file_that_cannot_be_read_is_a_loss_until_that_is_accepted` in the runtime's `losses.rs`.

**Cost.** One file.
