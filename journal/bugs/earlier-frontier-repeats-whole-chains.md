# A file for an earlier release's frontier repeated whole chains

**Found by** a tester, a model. It came in with [the samples in a frontier](send-after-from-restored-tablet.md).

**How it showed.** `send --after` wrote 1,022 kB where the earlier release wrote 60 kB.

**Cause.** Such a frontier has no samples. So no seal was known to be shared in a chain in which the receiver was ahead.

**Fix.** With no samples, the sender guesses as the earlier release did, and sends only its last shift or tick of that chain. Its own chain, and one with two tips, still go whole.

**Test.** `a_file_for_an_earlier_releases_frontier_repeats_one_pack_of_a_chain_in_which_that_is_further_on`, in the simulator's `delivery/files.rs`.

**Cost.** If the sender has another writer's shorter branch, `receive` fails for a missing cause, as it did under that release. A new frontier from the upgraded receiver ends that.
