# An upgrade left the roster in its old form

- **Found by:** A model that read the first handovers.
- **How it showed:** It was not seen on processes. A crash just after the first revocation would have skipped that plant's handover.
- **Cause:** In an old note each revoked plant is read as handed over, and the note was saved only at the next change.
- **Fix:** The first start saves the note in today's form.
- **Test:** `a_roster_in_an_earlier_form_is_saved_anew_at_once`.
- **Cost:** One small write.
