# A code among other words escaped its recall

- **Found by:** A model that tested clients.
- **How it showed:** Recalls missed `Micrometer 07-114 (0-25mm)`, the heat `4711 Inconel 718`, `Mic G-7` under `--gauge-list`, and lots between no-break spaces, CJK commas or em dashes.
- **Cause:** A gauge's numeric code had to be its last word, and a heat's its first. `--gauge-list` sought no codes.
- **Fix:** A code may stand anywhere among the words, unless a unit follows it or it is a date or a range. All kinds of space part names.
- **Test:** [code_that_is_not_last_escapes_its_recall](../../cases/files/code_that_is_not_last_escapes_its_recall.py), [gauge_list_option_drops_the_codes](../../cases/files/gauge_list_option_drops_the_codes.py), [lots_between_other_signs_escape_their_recall](../../cases/files/lots_between_other_signs_escape_their_recall.py). Each failed before the fix.
- **Cost:** The part of `4711 Inconel 718` also gets a note for the heat 718.
