# A plant asked a carrier at each sync for causes that it lacked too

**Found by** the simulator's check of P7, in about one seed of several thousand.

**How it showed.** A sync with nothing missing took two or three round trips, for as long as a carried shift lacked a cause.

**Cause.** The plant asked once on each link, in case the tablet had got the cause since.

**Fix.** A tablet already states each run that its log gets and the plant lacks. Its hello now has a digest of its loose lanes, which it states in no other way. So a sync asks again only if that has changed, or if the last answer failed.

**Test.** `a_carrier_is_not_asked_at_each_sync_for_causes_that_it_lacks_too`, in the simulator's `delivery/carriers.rs`.

**Cost.** A byte in each hello. Each start of the plant or the tablet still asks once, since a clone may have what its twin lacks.
