# An end of laws 2 with a slow clock let old files count

**Found by** an earlier fixer, a model.

**How it showed.** A file that was dated between the receipt's time and the true end counted.

**Cause.** Such an end goes by dates alone.

**Fix.** A tablet notes when it heard of these ends too, and gives an earlier value the undated mark.

**Test.** `an_end_of_laws_2_strikes_a_value_that_is_dated_before_its_tablet_heard_of_it`.

**Cost.** A file from such a gauge that is dated before the tablet's first sync after its upgrade is void.

**What did not work.** Values that were recorded under laws 2 say nothing of the end. Striking them all would make escapes of every part that was
measured since, so they still go by their dates.
