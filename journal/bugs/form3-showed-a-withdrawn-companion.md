# A value and its companions had separate fates

**Found by** testers, all models.

**How it showed.** A value on two gauges was withdrawn and measured again. The reading and Form 3 still had it. And a part stayed released after the recall of a value's
second gauge, because the companion of an older value replaced the voided one.

**Cause.** A correction or a void reached one measurement, and the laws did not know that a companion repeats its value.

**Fix.** Laws 3 tie a companion to the value just above it. A void of either strikes the value, and the companion shares its withdrawal, its fixes and the answer to its rework. Nothing new is recorded, so this holds for older files too.

**Test.** `a_companion_shares_the_withdrawal_the_fix_and_the_void_of_its_value` and the next two. The random histories of the model and of the verifier have companions.

**Cost.** A lane with a companion keeps an index of about 72 bytes for each measurement, and is not sifted once it has a voided gauge. Form 3 by laws 2 shows what that reading has.

**What did not work.** The first fix changed only Form 3. The second let a void strike only the first of two values that two lives wrote at one height:
see `a_void_of_a_further_gauge_strikes_what_both_lives_of_a_tablet_wrote_at_one_height`. To leave companions out of the reading would hide a user's own sample `gauge 2`.
