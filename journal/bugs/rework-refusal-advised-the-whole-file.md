# A refusal advised an option that revived a withdrawn value

**Found by** a tester, a model.

**How it showed.** An undated sheet had the answer to a rework of one part, and a withdrawn value of another. `--only-new` refused it, and said to give `--again` if that value was measured after the rework. That saved both, and both parts were released.

**Cause.** The advice was about one row, but the option is about the whole file.

**Fix.** If the file has old results, the refusal says to load that row as a file of its own.

**Test.** `a_refusal_at_a_rework_leads_to_no_old_value_and_no_wrong_sample` in `crates/cli`.

**Cost.** One more load. `--again` still records a whole file, old rows included.
