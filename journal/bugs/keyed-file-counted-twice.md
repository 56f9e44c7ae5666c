# A keyed file was saved anew after a restore

**Found by** a model that tested `b026280d`.

**How it showed.** A file with `mode: again` and a key was repeated after a restore and a sync. Its value counted twice, and the copy answered a later rework. A repeated replacement withdrew a later correction. And a plain repeat lacked the first answer's concerns.

**Cause.** The key was only a memo, which a restore takes. The load's nonce came from the life and the time.

**Fix.** Each run of a keyed load, also one of withdrawals, has the key's mark in its `seen`. A tablet that holds such a run takes the call for a repeat, and judges the saved patches again. Where the file's text gives no nonce, the key does, so a repeat before the next sync is a copy. Keyed events are saved as any keyed call is.

A tester, a model, then found two more. My first fix put the time of writing before the key, so a repeat with a touched file counted twice. And a keyed load of `b026280d` has no mark. A restored tablet now refuses a keyed `again` or `replace` with the rows of such a load, which `cases/upgrade/earlier_keyed_file_answers_a_later_rework.py` shows.

Giving every keyed load its key's nonce would have been simpler. But two tablets that load one timed file under different keys would then count it twice.

**Test.** `loading::keyed`, among the replica's tests.

**Cost.** 32 bytes in each such run before compression, and one more pass over the headers of the file's lanes.

**What stays.** A tablet that does not have its loads back [refuses the repeat](load-after-a-wipe-went-by-a-guess.md).
