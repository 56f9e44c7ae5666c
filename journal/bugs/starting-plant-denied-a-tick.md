# A plant that was catching up denied a tick

**Found by** the simulator, at seed 110038451 of `losses`, at efa9d54.

**How it showed.** A clone adopted one lane of an order while its twin and the order's writer both had the whole tick.

**Cause.** The writer had been wiped. It said that it lacked its tick, and fetched it from the twin 100 ms later. The clone had no link to its twin, so it had no other plant to ask.

**Fix.** A plant denies no pack until it is ready.

**Test.** `clones::a_plant_that_is_catching_up_denies_no_pack`. It failed without the fix. Later commits had dealt the seed anew.

**Cost.** An adoption waits for each linked plant to be ready, and then up to 2 s for the next question. The status names that plant under `awaits`.

**What is left.** A writer that becomes ready by hearing the clone may still deny a tick that only the twin has. Two processes with one key cannot be told apart, so it has heard that plant.
