# A staged shift was indexed one mark too early

It came with log format 2, and no release had it.

**Found by** the simulator, in one of about 5,000 new seeds. A plant called a sound pack damaged, fetched it from a peer, and called it damaged again, for ever. Tablets that followed its parts could not sync there.

**Wrong guesses.** The seed had also flipped a bit in that log, so a lost dictionary that stayed in the cache was suspected first. A print at the failing read showed a sound mark where the index said that the pack began.

**Cause.** A large shift is written to a file of its own, which then becomes the log's last. If the last file is empty, the log first writes a mark into it, so that two files never have one start. The writer had asked for the shift's
position before that. A last file is empty only if its own first mark, which is not required, could not be written. In the seed the disk had been full.

**Fix.** `Appender::adopt` and `append_all` return where their records start, and no caller asks beforehand. The shelf had the same pattern.

**Test.** `closing::a_staged_shift_is_read_where_it_lies_whatever_a_start_could_not_write`, in the store's tests. It fails without the fix.
