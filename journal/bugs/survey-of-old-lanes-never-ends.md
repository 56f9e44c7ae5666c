# A shift with a lost cause stayed deferred for minutes at an aged plant

The outside checker found it in seed 82100 of the theme `eras`. Tablets had built on ticks of a plant that was then wiped. Their shifts lay deferred for up to 270 s, and releases waited behind them.

**Cause.** A plant looks up each run that such a tablet gives it. Below the floor, each look-up decoded all of the lane's rows from every directory, and hashed the seal of each run on the page.
That took two thirds of the plants' time, and outlasted each sync, so the next began again. The survey also ended at the first block that was cold, and began again after fetching that one. So did an adoption.

**Fix.** An era remembers the rows that it has found for a lane, and a look-up passes over runs at other heights. A survey goes on past what is cold, and an adoption first touches all its lanes, so each fetches once.
A survey that a drop overtakes is made again.
