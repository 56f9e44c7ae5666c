# `record` took no file for a withheld part

**Found by** a tester, a model, on the day that tablets began to withhold parts.

**How it showed.** An offline tablet changed to following everything. `record` then refused every file on a part that it had once dropped, JSON Lines and failures included. `--again` saved it, but would count a repeat twice.

**Cause.** `record` compares a file with its part's trail, and that read got 503.

**Fix.** After such a refusal it reads with `as_held`, which gives the part at the basis of all that is held.

**What failed.** That left out short ids, so one in a correction still had its whole file refused. Another tester found it, and they now use the same read.

**Not chosen.** Taking the part for one with no history would record a grown file's old rows twice.

**Test.** `cases/tablets/withheld_part_takes_no_file.py`, and `withheld_part_takes_no_short_id.py` beside it.

**Cost.** The API has one more field.
