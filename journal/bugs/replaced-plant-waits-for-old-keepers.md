# A replacement waited for its predecessor's keepers for good

**Found by** the tester `plants`, a model.

**How it showed.** Long after a replacement, one dead plant of four stopped its restart.

**Cause.** Every start heard the last list of each earlier enrolment, and that list had lost its spare to a retirement.

**Fix.** The note that closes [an abandoned branch](abandoned-branch-names-the-keepers.md) closes a predecessor's declaration too.

**Test.** `cases/members/replaced_plant_waits_for_old_keepers.py`.

**Cost.** None.
