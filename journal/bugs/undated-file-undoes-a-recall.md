# A file with no dates undid a recall

**Found by** the tester `known`, a model.

**How it showed.** A file with no times was loaded on a second tablet after a recall of its gauge had ended, and the part was released on the very
value that was voided.

**Cause.** A patch with no `at` was dated when it was recorded, and nothing told an old value from one that was taken just then.

**Fix.** The readers of files give such a value the time `unknown`. Its run then lists neither the gauge's marks nor its ended recalls, so it follows
none of them. Under an end of laws 2 it is dated just before that end. A date that is over 5 minutes ahead of the tablet's clock is treated like
`unknown`, but is kept. The tablet warns of each such value.

**Test.** `a_value_with_an_unknown_or_a_future_date_follows_no_void_and_no_end` and `a_value_with_no_date_does_not_follow_an_end_of_laws_2_either`, in
the laws' `recalls.rs`.

**Cost.** Once a gauge has been recalled, its files must have dates. JSON Lines with no `at` still mean values that are taken just then.
