# A failed enrolment stopped the founding

The tester `t-operator`, a model, found it. After an `enrol --data` that could not make its folder, the repeat counted as a replacement, and a new fleet waited for good.

**Cause.** The root noted the name before the folder was made.

**Fix.** The folder and its key are made first.

**Test.** `lifecycle::an_enrolment_that_failed_makes_no_replacement_of_the_next`.

**Cost.** If it is the root's folder that cannot be written, the new folder is left with a key and must be removed.
