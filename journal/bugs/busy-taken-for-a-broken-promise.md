# The simulator took a rightful `busy` for a broken promise

**Found by** the simulator, in seed 90004275.

**How it showed.** A slowed plant with 261 orders to answer refused the next with `busy`, and the check of errors failed P8.

**Cause.** The check allowed `busy` nowhere. It is from before any seed sent so many orders at once, and [the limits](../../spec/limits.md#past-capacity) promise just this answer.

**Fix.** The check allows it for an order that is not a hold, at a slowed plant with over 256 orders to answer. The product is unchanged.

**Test.** That seed.

**Cost.** None.
