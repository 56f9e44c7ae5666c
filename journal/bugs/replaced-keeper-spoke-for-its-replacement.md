# A start took a replaced plant for its replacement

- **Found by:** A model that tested 210a56ac.
- **How it showed:** A wiped plant heard the repaired forerunner of its keeper, and answered without a hold that only the replacement had.
- **Cause:** A start knew the plants that it had heard only by name.
- **Fix:** A plant is not heard for its name while the roster has a later enrolment of that name.
- **Test:** `cases/members/replaced_keeper_speaks_for_its_replacement.py`.
- **Cost:** A replacement that was abandoned while it joined passes for a dead plant until it is retired.
