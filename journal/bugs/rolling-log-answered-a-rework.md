# A new row of a rolling log answered the rework of another sample

**Found by** a tester, a model.

**How it showed.** A log had three samples, and the second went to rework. Then its two oldest rows were dropped and one was added. The new row was the second, so it answered the rework, and the part was released with no question.

**Cause.** A new row kept the number of its place, unless an old row in the same file had that number.

**Fix.** Once an old row has left its place, a new row of that characteristic takes no sample that the part has had. If a rework is open, the file is refused, and the refusal names the sample.

**Test.** `a_new_repeat_never_takes_the_sample_of_an_old_one` in `crates/files`, and `a_refusal_at_a_rework_leads_to_no_old_value_and_no_wrong_sample` in `crates/cli`.

**Cost.** A rolling log needs `--only-new` for a new value of a characteristic that awaits its rework. A file with no old rows is still numbered by place.
