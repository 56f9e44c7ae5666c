# A reload and Form 3 disagreed with the reading about withdrawn extremes

**Found by** a tester, a model, as a lead.

**How it showed.** A value with a `max` was withdrawn, and its JSON Lines were loaded at another tablet. That left out the value, and saved the `max` again.
Form 3 named the gauge of a withdrawn `max`, if another value's `max` still counted.

**Cause.** Each had its own guess at the laws' rule, and a reload used its guess only for emptied rows.

**Fix.** Both use `crates/files/src/extremes.rs`, which goes by writers and heights as the laws do. A reload takes such an extreme, and a withdrawn value's companion, as struck.

**Test.** `what_a_withdrawal_took_back_is_not_saved_again_at_another_tablet` and `the_form_has_the_extremes_that_the_reading_has`.

**Cost.** A trail that has a withdrawal gets an index of its measurements. A trail does not show copies, so a tie that rests on one is still missed.
