# `revoke` overlooked a plant that had a namesake

**Found by** a model.

**How it showed.** A plant that alone held a tablet's shift was off, and its replacement answered. `revoke` went ahead, and did not trust that shift.

**Cause.** A census took plants of one name for one plant.

**Fix.** It goes by their ids.

**Test.** `cases/revoking/revoke_overlooks_a_replaced_plant.py`.

**Cost.** A replaced plant must be revoked before any other device can be, or that needs `--allow-stale`.
