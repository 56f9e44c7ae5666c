# Damage to old parity was never mended

**Found by** a model, by reading.

**How it showed.** In a test: a lost sector of parity stayed lost, so a later one in the log could not be restored.

**Cause.** A start looks only at the last 64 MiB.

**Fix.** `verify` at a running node makes damaged parity again, once it has found the log sound. It reports nothing, since a power loss leaves torn parity too.

**Test.** `lost_parity_is_made_again_also_for_a_file_that_is_no_longer_written_to` in the store's `parity.rs`.

**Cost.** `verify` reads 1.7% more.
