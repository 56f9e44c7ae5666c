# A tablet with a work list took lanes from a file or from its shelf

**Found by** a model, as a lead. Its fixer reproduced it, and found the second way.

**How it showed.** A tablet that received a file from `send --causes` showed one part of an order on two parts that it followed. So did one that went from the whole history to a list while it held loose lanes.

**Cause.** The intake admitted any suffix with no seals at such a tablet.

**Fix.** No node takes runs without their packs from a file. Loose lanes stay loose whatever the list is, and are still given to plants and carriers.

**Test.** Two tests whose names begin `half_an_order_is_not_taken_from`, in the simulator's `delivery/between_tablets.rs`. In `delivery/carriers.rs`,
`loose_lanes_are_passed_on_by_a_tablet_that_has_gone_to_a_list`.

**Cost.** None.

**Also tried, or left.** Another lead said that `unsent` stays above 0 after a tablet goes from the whole history to a list. 64 scripted ways to make that change did not show it.
