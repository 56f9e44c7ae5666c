# A dash made a minimum negative

**Who found it.** A model that tested the fix in 1fbbf0d7.

**How it showed.** `Hardness -40 HRC min` and `Thread depth -12 min` let 0.9 pass.

**Cause.** The dash was doubted only just after seven words.

**Fix.** After a name, a dash is a sign only if the name is of a temperature, an offset, a deviation or a voltage.

**Test.** `a_point_that_may_be_the_words_or_the_numbers_and_a_least_defect_are_refused`.

**Cost.** A negative limit just after any other name needs columns of limits, or `--ignore`.
