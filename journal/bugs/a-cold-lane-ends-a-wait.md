# A cold lane ended a read's wait

**Found by** the outside check of promises, in one of 1,377 waiting reads.

**How it showed.** At a plant that had dropped history, a read with a basis and `wait_ms=400` got 409 `basis-not-held` after 3 ms.

**Cause.** Any error in the look for news ended the wait, for a second attempt to report. `Cold` is an error that the second attempt does not report.

**Fix.** The read waits again, until its deadline.

**Test.** The rebuilding of a fleet in `crates/cli/tests/end_to_end/archive_commands.rs` waits on an old part. It passes without the fix too, so the cause comes from reading the code.
