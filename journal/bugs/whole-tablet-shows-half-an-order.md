# A tablet that changed to following everything showed half of an order

This is partly fixed.

**Found by** a tester, a model.

**How it showed.** A tablet fetched a hold on one of an order's two parts at a plant that was cut off. It then followed everything, and synced with another plant. It read the second part as released, with no warning.

**Cause.** Any whole-history peer was taken to complete every tick, even one that lacked a run which the tablet had fetched without its pack.

**Fix.** While the tablet has such a run, every part outside its old list is `unsynced`. So `read` warns, and such a component does not count as released. That ends when the pack comes, or a plant adopts the run.

**Test.** `a_tablet_that_follows_everything_doubts_the_parts_that_joined_until_it_has_the_packs_of_its_fetched_runs`, in the simulator's `delivery/between_tablets.rs`.

**Cost.** In that state `GET /v1/worklist` lists nearly every part.

**What is open.** The part's own reading still says `released`, and the sync succeeds. `cases/starts/whole_tablet_shows_half_an_order.py` shows that. A fix is possible: the tablet could go on fetching its old list
until a peer has those packs. To refuse the chains without that would keep holds from the parts that it has long followed. It was not tried.
