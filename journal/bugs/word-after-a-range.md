# The word after a range was misjudged

- **Found by:** A model that tested the fixes of the readers.
- **How it showed:** `lots 4710 to 4712 may be mixed` kept only 4710, and `Machine 3 - 50 cycles` refused its file.
- **Cause:** [A fix](range-before-a-word.md) took any number before a month for a day, and any other number after a dash for the end of a range.
- **Fix:** Only one or two digits can be a day or an hour. A short number before a word is a count if its range would be too long.
- **Test:** [range_before_may_escapes_its_recall](../../cases/files/range_before_may_escapes_its_recall.py), [count_after_a_dash_refuses_its_file](../../cases/files/count_after_a_dash_refuses_its_file.py). Each failed before the fix.
- **Cost:** `lots 120 - 200 mixed` gives only 120.
