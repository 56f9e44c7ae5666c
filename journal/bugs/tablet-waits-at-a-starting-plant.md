# A tablet that meets a starting plant is told of no other

With one machine of the reference fleet silent, two syncs took 10.07 s to save. Their records showed one retry, after the time that a dial is given. So they had dialled no other plant.

**Cause.** A plant refers a tablet, and sends it the list of plants, only in answer to its hello. A plant that is not ready sends no list, and at first knows no mate. So a tablet whose first sync came then
waited for that plant, for up to 10 s, and left knowing no other. We infer that this is what those two tablets had met.

**Fix.** The plant refers a waiting tablet as soon as it finds a mate, and sends the list when it becomes ready.

**Test.** `referrals::a_starting_plant_refers_a_waiting_tablet_as_soon_as_it_finds_a_mate` and `referrals::a_tablet_whose_first_sync_waited_for_a_starting_plant_learns_of_the_others`.
