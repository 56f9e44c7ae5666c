# A table by heat left out rows that list it

- **Found by:** A model that tested clients.
- **How it showed:** `table findings --field heat=H-9` had no row for a failure with the heats `H-8, H-9`.
- **Cause:** The table compared a row's whole text, while a load gives a recall each name in it.
- **Fix:** The table asks the same reader for the names in a row's text.
- **Test:** [table_by_heat_misses_a_listed_heat](../../cases/files/table_by_heat_misses_a_listed_heat.py). It was marked as failing, and now passes.
- **Cost:** In a part that has the field, each row with another text of it is parsed.
