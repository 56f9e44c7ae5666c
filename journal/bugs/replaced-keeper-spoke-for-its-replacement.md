# A start took a replaced plant for its replacement

- **Found by:** A model that tested 210a56ac.
- **How it showed:** A wiped plant heard the repaired forerunner of its keeper, and answered without a hold that only the replacement had.
- **Cause:** A start knew the plants that it had heard only by name.
- **Fix:** A plant is not heard for its name once it has been replaced, or while another enrolment of its name is a keeper and has not left. A later tester showed the second with a namesake that had never run.
- **Test:** `cases/members/replaced_keeper_speaks_for_its_replacement.py`.
- **Cost:** A start hears a keeper's replacement only once that counts, or the keeper is revoked or retired.
