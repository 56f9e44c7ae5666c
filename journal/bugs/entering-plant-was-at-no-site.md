# `min_copies` passed with one site just after a far plant had joined

- **Found by:** A model that wrote a case for unnamed plants at two sites.
- **How it showed:** A far plant had just begun to count, and its line failed. The others went on answering orders with `min_copies: 2`, all of whose copies were at one site.
- **Cause:** They had yet to hear that it counted. Only counting plants were taken to be perhaps elsewhere, though the status listed it already.
- **Fix:** Every plant that the status lists is.
- **Test:** `cases/sites/unnamed_plants_keep_a_copy_elsewhere.py`.
- **Cost:** An unnamed plant that dies while it enters, before its distance is known, stops such orders until it is retired.
