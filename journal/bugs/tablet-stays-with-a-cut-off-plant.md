# A tablet stays with a plant that is cut off

A model that tested `b026280d` read this in the code. A linked tablet missed a hold for the length of a split, although it could reach a plant that had it.
Any ready plant counted as serving it.

A plant's list of neighbours already says which are out of reach. If that is half of the fleet or more, the tablet now also keeps a link to the nearest of those.
With fewer it does not, or one dead plant would be dialled by every tablet. Cost: the tablets of a site that is cut off go on dialling, as offline ones do.

Test: the simulator's `a_tablet_whose_plant_is_cut_off_also_hears_a_plant_beyond_the_cut`.

Changed test: in `a_connected_tablet_is_asked_again_for_lanes_that_a_failed_sync_did_not_save` the tablet now delivered the hold before the fault. It is kept from falling back.
