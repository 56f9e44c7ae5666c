# A hold was refused while no archive answered

The outside checker found it in seed 82111 of the theme `years`. A plant had been wiped, and both archives were gone. Four plain holds got 503 `archive-stalled`.

**Cause.** A hold that is written without its history must be known to have no twin below the floor, or its entries would count twice. An adopted copy could be one. So the plant asked the archive for its own adopted runs.
It gave up if those were cold, or if any was on the same part, whatever its nonce. In that run, lost ticks had been adopted a minute before. The refusal named a page of a book only because that was the last fetch to fail.

**Fix.** Each manifest lists the nonces of all adopted orders, 8 bytes for each life of a plant that lost ticks. So the question needs no block. Marking such holds' nonces, to list only those, would have left too few of their 64 bits.

Two more ways to the same refusal were closed:

- A plant whose clone's longer branch had been dropped looked up each of its own new seals in the archive. A seal that follows one in the log cannot have been dropped.
- A hold had one try without its history. It lost that if its tick failed for another order's block.

The simulator let any order be refused once an archive had failed. It now demands that no plain hold is. But 600 seeds did not catch a plant that never did without the archive, so only the scripted tests in `sim/cold.rs` guard this.

**Left.** A plant whose chain has forked needs a few blocks for the list of keepers that it writes at a start. Its cache keeps those, so this matters only if the cache is lost together with every archive.
