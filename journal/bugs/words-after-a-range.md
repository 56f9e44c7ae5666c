# The new reading of ranges mistook the words after them

- **Found by:** A model that tested the fix.
- **How it showed:** `heats H8 to H10 of supplier Acme` lost H9, and `Machine 3 - 10:30` gave eight machines. f157af25 caused both.
- **Cause:** The guard against counts applied to `to` as well, and nothing guarded against times and dates.
- **Fix:** In free text, a dash with spaces makes a range only at the end of a clause or before the same heading. A short range with `to` needs neither.
- **Test:** `words_after_a_range_end_it_only_if_it_has_a_dash`
- **Cost:** None.
