# `verify` missed damaged parity and a lost work list

**Found by** a model, as developer.

**How it showed.** `verify` of a stopped tablet exited 0 after a sector of parity was lost, and after the file `work-list` was removed. That tablet then followed nothing, and did not say why.

**Cause.** Parity was only looked at while it was being made, which a check that changes nothing skips. And nothing told a lost list from one that was never given.

**Fix.** The check names a file with a slot that has bytes and no valid checksum. Making parity now also rewrites a slot's older copy if that is damaged.
An empty file `work-list-given` follows the first list, and a start makes it for an earlier release's.

A slot that is all zeros looks like one that a kill or a full disk has left unwritten. It is made again, and is not reported. A slot that a power loss has torn is reported.
A model that tested the fix saw a slot reported that a full disk had cut short. Such a slot is now zeroed, as `cases/disk/verify_calls_a_full_disk_damage.py` shows.

**Test.** `a_check_that_changes_nothing_names_damaged_parity_until_a_start_has_mended_it` in the store, and `cases/disk/verify_misses_lost_parity_or_list.py`.

**Cost.** A start reads the spare copy of each slot in its last stretch once more.
