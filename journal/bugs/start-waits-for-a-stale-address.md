# A start waited for good for an address

Models found it twice, as the testers `operator` and `plants`. A replacement named a retired plant by its host name. A restored plant named the old address of one that had moved.
Each was linked to every plant that counts, and never became ready.

**Cause.** A `--peer` at which nobody has answered was taken for an unknown plant, unless as many plants were away.

**Fix.** Dropping the rule would be wrong: if a wiped plant hears only a disk from before the fleet grew, the silent address is all that keeps it from answering without its orders.
So the address is overlooked only once something else accounts for the fleet: the plant's own established disk, two other established disks, or as many plants that have left.
Unless the plant is new, it must also have found a list of its keepers. Where it still waits, as in a wiped fleet of two, the status says to take that `--peer` out.

The story that I wrote to keep that wait showed an older hole. When a plant at last answered at the silent address, the start went on at once, before it had heard that plant, and without
its order. It now waits until it has.

**Test.** `stale_addresses` in the simulator's tests, where one story shows that the wait is kept when it is needed.

**Cost.** Such a start takes 3.5 s. If two plants are both put back to snapshots from before the fleet grew, a third one's `--peer` no longer makes up for that.

## A plant that was known only by its address

The simulator found this, in seed 15209308 of the theme `clones` at e3b2326. A plant passes on a newcomer's address at once and its roster a moment later, and died in between. A start
then waited for an id that `retire` refused, since it was on no roster. `retire` now takes every plant that a start can wait for. The test is
`a_plant_that_is_known_only_from_a_list_of_addresses_can_be_retired`.
