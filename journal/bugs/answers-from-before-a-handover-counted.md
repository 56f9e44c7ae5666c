# Answers from before a handover counted after it

- **Found by:** A model, as developer, by reading.
- **How it showed:** A plant answered a release's question, or a wiped plant's, while it was still joining and lacked a hold. Once it had fetched the hold and counted, that old answer made up a majority.
- **Cause:** Answers were kept across changes in who counts.
- **Fix:** A release needs questions from after the last change. An account names its giver's place in the roster, and is asked for again when that changes.
- **Test:** `an_echo_from_before_a_change…` in `touch/tests.rs`, and `an_account_from_before_its_giver_counted…` in `roster/tests.rs`.
- **Cost:** A release that is waiting when the roster changes takes one more round trip.
