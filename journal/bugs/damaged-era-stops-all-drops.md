# An era that was damaged in every archive stopped all drops

**Found by** a model, as a tester.

**How it showed.** An era that a plant had yet to drop had a flipped bit in each archive. The plant never dropped again, and a restored one never became ready. Both had the sound packs in their logs, and the status named no remedy.

**Cause.** An object was mended only from another archive.

**Fix.** Before a drop or a leap, the plant writes such an era again from its log. That gives the same objects at the plant that wrote the era, and at any whose log has the same order.

**Tests.** `cases/archive/accepted_loss_stops_all_drops.py` and `accepted_loss_keeps_a_restored_plant_waiting.py`. The simulator's `a_plant_does_not_leap_from_the_last_sound_copy` forbade any leap, and now forbids one until each archive has the sound bytes again.

**Cost.** A plant whose log has another order writes one useless era's objects, and tries again in each round. It keeps its log on purpose, and its status says what ends that. The same holds if the damage is in the block that counts the era's packs.

**Left.** Only the era had its packs' order, so such a plant cannot make the lost bytes again, and a drop would lose the last copy. The simulator's `a_plant_whose_log_has_another_order_drops_an_era…` shows that, and is expected to fail.
