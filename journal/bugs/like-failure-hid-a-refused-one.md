# A failure that resembled a refused one hid it

**Who found it.** A model that tested the flags for refused files, and the lists in remarks.

**How it showed.** A refused `cracked` got no flag after a recorded `scratched`, and nor did a log's second fail. Another sheet's slight fault withdrew a crack's flag. `Work orders WO-1, WO-2` lost its second code.

**Cause.** Failures were compared by characteristic and value alone, and one stood for any number. A loaded text counted for every part. The tests that end a list also ended one of like codes.

**Fix.** The sample and the remark count too, and each failure accounts for one. A loaded text counts only for a part that has rows of it. A code like the first always belongs to its list.

**Test.** `a_failure_is_neither_old_nor_answered_because_another_resembles_it` and the two after it, and `each_code_of_a_list_in_a_remark_is_kept`.

**Cost.** If the mending of a file changes a failing row's sample or remark, its flag needs a disposition.
