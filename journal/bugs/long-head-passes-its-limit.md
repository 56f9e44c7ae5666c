# A request's head could pass its limit

**Found by** a tester, a model.

**How it showed.** A head of 140 kB was served, though the limit is 128 KiB.

**Cause.** The limit was the size of hyper's buffer, which a read may overshoot.

**Fix.** The server also sets hyper's limit on the head itself.

**Test.** `the_limit_on_a_head_is_exact_however_it_is_read`.

**Cost.** None.
