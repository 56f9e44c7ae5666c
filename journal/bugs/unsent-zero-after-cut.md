# An unsent pack that was only on the shelf was not counted

**Found by** the tester `disk`, a model.

**How it showed.** Damage moved a tablet's unsent pack from its log to its shelf, and `unsent` fell to 0.

**Cause.** Only the log was counted.

**Fix.** The shelf is counted too, whoever wrote its packs.

**Test.** `what_is_carried_is_unsent_until_a_plant_has_it`, in the simulator's `delivery/carriers.rs`, counts a shelf. The case with the damage was
rerun, and passes.

**Cost.** None.
