# Holds waited at the door

At twice a plant's capacity, holds' p99 was 0.1 s in one run and 6 s in the next. In a storm, single holds took 4 to 5 s while those beside them took 0.2. The slow ones all ended at one moment, as a queue's do.

**Cause.** A plant that is behind keeps new connections unread, and clients whose orders are late open thousands. A hold or a read that needed a new connection stood among those.
The oldest was meant to go in every 5 ms. But it went in once each time that the network's thread came round, which then takes 20 ms or more. So ordinary orders waited there for seconds too, and were not refused.

**Fix.** The door peeks at each waiting connection, and lets a hold or a read in at once, up to 1,000 a second. Turns that the oldest missed are made up for.

**Test.** `a_hold_and_a_read_pass_other_orders_at_a_swamped_plant`.

**Measured.** In a storm on a loaded machine, holds' p99 was 1.2, 1.8 and 1.8 s, against 4.0 s in one run before.
In a plain overload it has a cost. With one core at two to four times its capacity, holds' p99 rose from 0.25 to 0.40 s to about 0.9 s, in three runs each. None of those runs met the fault.
`overload_goodput` fell from 1.5 and 1.6 of the peak to 1.0, in two runs each.

In a flood of holds alone, that let in 1,000 more clients each second. So a hold now goes ahead only while other orders wait too.
`overload_goodput` then gave 0.81, 0.98 and 1.33 of the peak, against 0.83 to 0.89, on a machine too busy to show a gain.

**What is left.** Nothing shows through TLS. A remote client that must place holds in an overload should keep its connection open.
