# A later row in other words flagged a row that was recorded

**Found by** a tester, a model.

**How it showed.** A log gained a second part that described a characteristic differently. The first part was flagged, even if it was released.

**Cause.** With two parts, the words of each are those of at most half.

**Fix.** A recorded row is flagged only if it adds words to the others', as `M8 thread torn` does. New rows are flagged as before.

**Test.** `a_later_row_in_other_words_flags_no_row_that_is_recorded`.

**Cost.** A recorded `deep gouge` is not flagged when later rows say `Bore`. It had passed as a lone description.

**What did not work.** The first fix also dropped the flag of a row whose description had been edited. Such a file does not start with the earlier one, so it is now refused.

`record` still warned that the old row was flagged, since it warned while it read the file. It now gives that warning only when it saves the flag. `a_row_is_not_the_old_one_under_another_heading_or_with_another_description` checks that.
