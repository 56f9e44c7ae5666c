# A followed part that every plant has lost fails each sync

This is open.

**Found by** the simulator, as `budgets` 520000119. A model traced it.

**How it showed.** A tablet let go of a part, and every plant then lost some of that part. The tablet followed the part again. Each sync then got 503, although it did its work.

**Cause.** A sync succeeds only if the tablet can show its whole list. It shows a part that it let go of only once it has all of that part back.

**Fix.** None was built. Dropping the part from the list ends the errors. The tablet cannot tell such a plant from one that is behind, unless the plants declare those runs gone for good.

**Test.** `a_tablet_syncs_though_every_plant_has_lost_what_it_let_go_of_a_followed_part`, in the simulator's `showing.rs`, is expected to fail.
