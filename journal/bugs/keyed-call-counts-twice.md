# A keyed call counted twice across a restore

**Found by** the tester `known`, a model.

**How it showed.** A restored tablet was offline when its client repeated a keyed call of +10. The counter read 20.

**Cause.** The tablet cannot know of the first call, and the second gets other ids. The laws took them for different patches.

**Fix.** Each run of a keyed call lists a mark in its `seen`, with the call and its own place in it. Laws 3 take patches at one place of one call as
one: a count adds once, a value counts once, and a finding is open once. What is done to either id holds for both.

**Test.** The laws' `calls.rs`, and `a_keyed_call_that_is_repeated_offline_after_a_restore_counts_once`, in the runtime's `gauges.rs`.

**Cost.** 34 bytes for each part of a keyed call, and about 100 bytes of memory for each of its patches while the lane is folded. The trail shows both
copies. A call that an earlier release saved has [no mark](earlier-keyed-call-counts-twice.md). The simulator's random
runs still repeat no call that a tablet cannot know of.

**What did not work.** The key's nonce alone is not enough. A tablet's other runs share a nonce too, and only ancestry, which the laws never ask
about, tells two equal patches there from a repeat.
