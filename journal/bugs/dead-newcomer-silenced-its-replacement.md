# A plant that died while joining silenced its replacement

- **Found by:** A model that tested the fix for replaced keepers.
- **How it showed:** After a power cut, two plants waited for ever for a third that was ready and linked.
- **Cause:** The dead plant stayed joining, and so passed for the replacement of the plant that had replaced it.
- **Fix:** A plant that begins to count replaces joining plants of its name too. A joining plant silences another only if it is a keeper.
- **Test:** `a_plant_that_died_while_it_joined…` in `roster/tests.rs`.
- **Cost:** Of two plants that join under one name at once, the slower stays out, and says so.
