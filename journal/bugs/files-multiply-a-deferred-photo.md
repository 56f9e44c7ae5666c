# Files multiplied a deferred shift's photo

**Found by** a tester, a model. It came in with [the fix for a plant's file](plants-file-leaves-out-deferred.md).

**How it showed.** Two sites traded files while one shift lacked a cause. After seven rounds its photo of 30 kB took 48 MB on a shelf, and each round made that 2.6 times as much.
And if a run of that shift was stranded, each `receive` at both sites failed for ever, even after `adopt`.

**Cause.** A file had the photo from the log, and from each copy of the shift on the shelf. The receiver shelved them all as one more copy. A stranded shift never leaves the shelf, and counted as newly deferred each time.

**Fix.** A file has each unsealed pack of the shelf once. A shift that is already stranded or adopted at the receiver counts as known.

**Test.** `sites_that_trade_files_do_not_multiply_a_deferred_shifts_photo`, in the simulator's `delivery.rs`, and `cases/stranded/stranded_shift_spoils_every_file.py`.

**Cost.** `send` hashes the photos that it sorts. Each file still has a stranded shift, with its photos.
