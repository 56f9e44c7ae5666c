# A tablet that changed to following everything showed half of an order

**Found by** a tester, a model.

**How it showed.** A tablet fetched a hold on one of an order's two parts at a plant that was cut off. It then followed everything, and synced with another plant. It read the second part as released, with no warning.

**Cause.** Any whole-history peer was taken to complete every tick, even one that lacked a run which the tablet had fetched without its pack.

**Fix.** While the tablet has such a run, it [withholds](../../spec/protocol.md#from-a-list-to-everything) the parts outside its old list, and its sync fails. The rule is in the reads, so it does not matter who brought the other lanes.
Going back to a list does not lift it.

**What failed.** The first mend only listed those parts as `unsynced`, and their readings still said `released`. The second let a frontier with no loose lanes be read. But the tablet's own pack can rest on the fetched run, and then the chains name it.

**Not chosen.** The tablet could go on fetching its old list until a peer has those packs. That needs a second mode in the exchange, and another rule for files.

**Test.** `cases/tablets/whole_tablet_shows_half_an_order.py`, and the three tests that use `with_half_an_order` in the simulator's `delivery/between_tablets.rs`. `tablets_that_change_to_following_everything_never_show_half_of_anything` there tries it at random.
The seeded runs check each read at such a tablet too, but none of 500 seeds read a withheld part.
A reviewer found that check, the random test and one scripted test too lenient, and they were tightened. A trial build that changed lists often and read every part in a wait met 7,606 refusals in 400 seeds, and broke no check.

**Cost.** A run does not say where else its tick or shift writes, so one such run withholds nearly every part. If it is stranded, that lasts until an operator adopts it.
A lane with only the tablet's own patches was shown at first, which was [a bug of its own](own-patches-hide-half-an-order.md).
