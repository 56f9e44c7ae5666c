# A range before a word lost its lots

- **Found by:** A model that tested clients.
- **How it showed:** `lots 4710–4712 OK` kept only 4710.
- **Cause:** To spare `Machine 3 - 10:30`, a dash made a range only at the end of a clause.
- **Fix:** It makes one unless a time, a month, a unit or a count follows.
- **Test:** [range_before_a_word_escapes_its_recall](../../cases/files/range_before_a_word_escapes_its_recall.py). Each failed before the fix.
- **Cost:** `Cavity 2 - 5 holes` also gives the cavities 3 to 5, so a recall may hold too many parts.
