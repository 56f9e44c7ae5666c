# A slow clock at a plant let a voided file be loaded again

**Found by** an earlier fixer, a model.

**How it showed.** The file's dates were after the void's receipt, so its values counted.

**Cause.** Only that receipt's time told old values from new.

**Fix.** A tablet does not let a dated value follow a void that has struck a value as late.

**Test.** `a_slow_clock_at_the_plant_that_voids_a_gauge_lets_no_file_be_loaded_again`.

**Cost.** New values that were loaded before the tablet heard of the void cannot be loaded again either.

**What did not work.** A later file that was never loaded still counted. That took [the tablet's own clock](slow-clock-lets-an-unloaded-file-count.md).
