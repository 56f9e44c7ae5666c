# Words beside a pass were dropped

**Found by** a tester, a model.

**How it showed.** A QIF attribute's `cracked at root`, a DFQ attribute's `NOK`, and the status `NOT_MEASURED` beside a value all let a part be released.

**Cause.** An attribute's word was read only against its lists, and that status was taken for none.

**Fix.** The word is a remark, and the status is a flag.

**Test.** `releases::the_words_of_an_attribute_check_are_heard_although_it_passes` and `releases::a_qif_inspection_that_was_not_measured_releases_nothing`.

**Cost.** An attribute with no `PassValues` and a word such as `red` is flagged until `--ignore` gives that word.
