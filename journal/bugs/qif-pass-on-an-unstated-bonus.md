# QIF pass on an unstated bonus

It was on the list of known bugs, which models drew up. A QIF value above its tolerance at a material condition kept the machine's
PASS, with a warning, though the file stated no bonus.

**Cause.** The reader let the machine vouch for a bonus that nobody could check.

**Fix.** The file is refused until `--ignore Bonus` says to go by its status.

**Test.** `qif::a_bonus_widens_the_zone`.

**Cost and notes.** That test demanded the old behaviour, and now demands the refusal.
