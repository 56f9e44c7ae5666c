# A tablet took an old lane from a plant that was behind

**Found by** the fixer of the same bug between tablets, a model.

**How it showed.** A tablet had an order's hold on one part, added the order's other part to its list, and synced with a plant that lacked the order. The sync succeeded, and the tablet showed half of the order.

**Cause.** Any plant's answer was taken to complete every tick and shift on the list.

**Fix.** A tablet keeps on its disk that its list has grown. A plant remembers the lanes in which it lacked something that the tablet stated. It asks a tablet whose list has grown for the fetched runs
in those lanes, and serves nothing if it lacks one. An answer for an earlier list is asked for again, if another peer has been told of a later list meanwhile.

**Test.** `a_part_that_joins_a_list_is_not_taken_from_a_plant_that_is_behind`, in the simulator's `delivery/between_tablets.rs`. The answer for an earlier list has no test. `a_tablet_gives_a_lane_that_it_fetched_while_the_part_was_off_its_list`
demanded the old success. It now expects that for a list of one part, and 503 for two, and checks as before that the plant gets the lane.

**Cost.** Such a tablet gets no lanes from that plant until the plant has the run, which after a plant's destruction means until it is adopted. A grown list that has lanes with unsent patches takes a round trip more. Two messages, a field and a small file.

**Also tried, or left.** Naming every fetched run, as is done between tablets, would cost the whole list for one added part. Naming seals would refuse for ever after an adoption. A seal's count of items cannot show that a tick
wrote to one lane, since a tick may have several packs. Until a sync succeeds, a part that is put back on a list still shows what the tablet last had of it, with a warning.

**Later.** The wait was wider than it need be, which is [a bug of its own](grown-list-gets-no-holds.md).
