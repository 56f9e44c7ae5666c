# A broker never opened its store again

A model found it, as the tester `review`. After damage to its index and log, a broker closed its ports to open its store again, and stayed
so.

**Cause.** The tasks that join other plants' sockets had no owner. They held the store, and the wait for it had no limit.

**Fix.** The transport owns every task that it starts, and ends them before the store is opened again. If a job such as a verification still
has the store after 120 s, the process exits with an error.

**Test.** `a_broker_that_has_ended_holds_nothing`.

**Cost.** Links through a broker end when it reopens, and are dialled again.
