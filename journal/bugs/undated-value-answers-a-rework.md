# A value with no date answered a rework through the API

**Found by** a tester, a model.

**How it showed.** A passing value with the `at` of `unknown` closed a rework that nobody had measured, and the part was released.

**Cause.** Only `record` refused such a value. An earlier bar in the tablet was taken back, since `--again` then had no way to close a rework.

**Fix.** A tablet leaves reworks out for `unknown`, and warns. The new `at` of `after-rework` is the same but follows them. `record` sends it for `--again` and for a script's events.

**Test.** `a_value_with_no_date_answers_a_rework_only_if_it_says_so`, and the laws' model.

**Cost.** One more word for `at`.

**What did not work.** Sending no `at` for `--again` would make an old file follow recalls and voids too.
