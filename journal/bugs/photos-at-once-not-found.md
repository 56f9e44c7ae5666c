# Photos that were asked for at once got 404

**Found by** the tester `stress`, a model.

**How it showed.** A linked tablet was asked for thirty photos at once. All got 404 though its plant had them, and the link ended.

**Cause.** Each request opened a transfer, which passed the plant's limits for one tablet. Every failure of a fetch was called `no-such-photo`.

**Fix.** Four are fetched at a time, and the rest wait. A fetch that fails gets 503 `deferred`. With no peer connected the answer is still 404.

**Test.** `photos_that_are_asked_for_at_once_take_turns_and_a_failure_does_not_say_that_there_is_none`, in `photo/tests.rs`.

**Cost.** None.
