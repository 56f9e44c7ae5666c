# A killed load gives up its turn too soon (open)

**Found by** a tester, a model. It is what [the lock for loads](reload-four-gaps.md) left.

**How it showed.** A load of 20,000 rows was killed just after it had sent them. A waiting file had three of those rows, and they counted twice.

**Cause.** The lock ends with the command, and the tablet goes on saving its call. The next file is compared before that ends.

**Fix.** None yet. Withdraw the second copies.

**Test.** `cases/clients/killed_load_gives_up_its_turn_too_soon.py`, which fails at times and is run by hand.
