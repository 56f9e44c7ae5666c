# A retry of a half-adopted move missed a lane

**Found by** an earlier fixer, a model.

**How it showed.** The retry was answered `accepted`, though the assembly that lost the part had no receipt.

**Cause.** Only the lanes that the steps name were looked for.

**Fix.** For an adopted order, so are the assemblies of the installs that it replaced.

**Test.** `a_retry_of_a_move_misses_the_lane_of_the_assembly_that_lost_the_part`.
