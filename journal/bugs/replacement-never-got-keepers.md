# A second replacement never got keepers

- **Found by:** A model that tested replacements.
- **How it showed:** One plant of three was replaced twice, with no revocation. Its receipts stayed at `copies: 1`.
- **Cause:** Its first list needed a majority of the other plants, among which it counted its dead forerunners.
- **Fix:** Plants of its own name are left out, as they are at a start.
- **Test:** `cases/members/replacement_never_gets_keepers.py`.
- **Cost:** None.
