# A row that was written anew revived a withdrawn value

**Found by** a tester.

**How it showed.** A rounded time, another zone, a respelt sample or a further digit made the row new.

**Cause.** A twin had to match in sample and time.

**Fix.** A pass with no twin is in doubt if it equals a struck value that the file lacks, unless it is dated clearly after the strike.

**Test.** `cases/clients/rewritten_time_revives_a_value.py`, and `reloading.rs`. Its property test took each row with a new time for new. It now allows this one doubt, and no silent loss.

**Cost.** A true new value that equals a withdrawn one needs a later date or `--again`.

**Since then.** [Loading as one transaction](../loading-a-file-again.md) replaced this fix, and refuses the files that it left in doubt. The tests are now in `crates/runtime/tests/replica/loading`.
