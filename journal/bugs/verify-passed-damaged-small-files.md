# `verify` passed a stopped node with damaged small files

**Found by** a model that tested b026280d.

**How it showed.** `verify` exited 0 with a damaged catalogue, note in a head or `end-of-*`, and with no `spare-floor.*`.

**Cause.** A start makes these again without saying so, and `verify` never read the catalogue.

**Fix.** Each is now a fault at a stopped node, and is mended at a running one.
Damaged parity and a missing `work-list` still pass. A power loss tears parity too, and nothing records that a tablet had a list. `cases/disk/verify_misses_lost_parity_or_list.py` shows both, and is expected to fail.

**Test.** `a_check_that_changes_nothing_names_each_damaged_file_that_a_start_would_make_again`, in the runtime's `floor.rs`.

**Cost.** `verify` reads the catalogue, and listings wait meanwhile.
