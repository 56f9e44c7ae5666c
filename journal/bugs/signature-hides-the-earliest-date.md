# A signature changed which date a value had, and a recall missed it

**Found by** the tester `t-files3`, a model.

**How it showed.** `Prepared by` removed an early `Date`, so that `End Date` dated the values. The `Timestamp` of an approval dated them too.

**Cause.** A date that may be a signature's was dropped even if it was the earliest, and `Timestamp` was never taken for one.

**Fix.** Such a date makes any other date earlier, and dates nothing alone. A bare day no longer takes its time from an end.

**Test.** `a_date_of_signing_is_no_time_of_measuring`. One of its rows expected the later of two dates, and was changed.

**Cost.** An old date of approval on a blank form dated its values too early, until [a later fix](approval-of-a-form-dated-its-values.md).
