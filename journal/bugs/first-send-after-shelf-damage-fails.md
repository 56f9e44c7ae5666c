# The first `send` after damage to the shelf failed

**Found by** a model, as a lead from reading.

**How it showed.** A carrier lost a sector of its shelf, and the parity too. `send` failed once for each damaged suffix, and wrote none of the sound ones.

**Cause.** The shelf gives an error once for a damaged suffix, and then drops it. `send` passed that error on.

**Fix.** `send`, with or without `--causes`, goes on with what is left. So does the search for a photo. The loss is on record and in the status, as before.

**Test.** `a_file_has_the_rest_of_a_shelf_that_is_damaged`, in the simulator's `delivery/files.rs`. The search for a photo has none.

**Cost.** None. `frontier` still says that it may be stale, since a revocation must not rest on such a shelf.
