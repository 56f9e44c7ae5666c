# A replacement at the old address was never dialled

A model found it, as the tester `plants`. Two plants that could only dial out never met a replacement that took over a revoked plant's address, and it never became ready.

**Cause.** An address was skipped if the plant that last answered there was revoked. The same held if that plant had moved and was linked elsewhere, while a `--peer` still named its old address.

**Fix.** Such an address is dialled while another plant is said to be there and has not been found.

**Test.** `cases/links/replacement_never_dialled.py`, and `a_plant_is_looked_for_at_an_address_that_was_that_of_one_which_is_linked_elsewhere`.

**Cost.** None.
