# One order of voids held up a plant

**Found by** a tester, a model.

**How it showed.** Voiding 100,000 gauges on one part kept a hold on another waiting.

**Cause.** Each void searched all of the lane's measurements, and a recall's void had them all weighed again.

**Fix.** The evidence lists each gauge's measurements.

**Test.** `cases/limits/one_order_of_voids_holds_up_the_plant.py`, by hand, since it judges by time.

**Cost.** 4 bytes of memory for each measurement.
