# A revoked plant stayed ready

**Found by** the fixer of [revoked plants](revoked-plant-goes-on.md), a model.

**How it showed.** A plant that was revoked while it ran went on accepting holds that could reach nobody.

**Cause.** It stopped only once it held the revocation, and no node gives history to a revoked one.

**Fix.** It also stops when a plant ends a link by saying that it is revoked.

**Test.** `cases/revoking/revoked_plant_stays_ready.py`.

The test `a_revoked_plants_later_receipts_are_held…` had a revoked plant take an order just after it was told. It now demands that the plant stops, and has it take that order while no other plant runs.

**Cost.** None. Enrolled plants are trusted not to lie.

**What else was tried.** Sending it the root's chain would tell a stolen plant of every other decree.
