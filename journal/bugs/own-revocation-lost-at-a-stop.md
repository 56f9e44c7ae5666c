# A plant that revoked itself took the revocation with it

- **Found by:** A model that tested the operator's tools.
- **How it showed:** A plant that closed was revoked at its own machine, and stopped cleanly at once. `revoke` had succeeded, and no other plant had the revocation.
- **Cause:** The answer came once that plant had saved the revocation. Any other plant would pass it on after a restart, but this one is never started again.
- **Fix:** A revoked plant answers `receive`, which `revoke` uses, only once another plant has refused it as revoked. That plant has then saved the revocation. After 10 s the call fails and says what to do.
- **Test:** `cases/members/own_revocation_survives_a_stop.py`.
- **Cost:** A plant that is cut off cannot revoke itself with success, though it stops taking orders.
