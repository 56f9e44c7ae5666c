# A gauge's or a heat's code escaped its recall

- **Found by:** A model that tested clients.
- **How it showed:** Recalls missed `Micrometer 07-114`, `Mic #12`, and the heats `999/1000` and `H-9 Inconel 718`.
- **Cause:** A gauge's code had to start with a letter or be a plain number. Heats were split only if they had one shape.
- **Fix:** A gauge with no other code takes its last word, unless that is a size or a range. Codes of three characters or more between slashes are each a name, and so is a first code that starts with a letter.
- **Test:** `cases/files/named_gauge_with_a_numeric_code_escapes_its_recall.py` and `list_of_unlike_heats_escapes_its_recall.py`
- **Cost:** The lot `2026/114` is also recalled as `114`.
