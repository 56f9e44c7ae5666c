# A connected tablet was never asked again for lanes that a failed sync had not saved

**Found by** the simulator, in a run of fresh seeds.

**How it showed.** A tablet that stayed connected had the only copy of an order, and its plant never saved it.

**Cause.** A sync took over the stated lanes, and failed on the plant's disk. The time to ask again was tied to that sync's link, which had ended.

**Fix.** It is tied to the tablet, and wakes all of its links.

**Test.** `a_connected_tablet_is_asked_again_for_lanes_that_a_failed_sync_did_not_save`, in the simulator's `delivery.rs`.

**Cost.** None.
