# An end of laws 2 let undated and future values count

The tester `t-laws`, a model, found this. Such an end goes by dates alone. A tablet dated an undated value before it only if it held the lane of recalls, and it kept a future date.
Now a run with such values has the undated mark, and under laws 3 any end strikes them. That replaces the back-dating, and costs one id for each such run.
The test is `an_end_of_laws_2_strikes_undated_and_future_values_whatever_their_writer_had_heard`. It was not run without the fix.
