# A size before a gauge's code hid it

- **Found by:** A model that tested the fixes of the readers.
- **How it showed:** A recall of `12` missed `Bore gauge 35-60 #12`.
- **Cause:** [A fix](code-among-words.md) kept only the first word that might be a numeric code.
- **Fix:** Each such word is kept.
- **Test:** [size_before_a_gauges_code_hides_it](../../cases/files/size_before_a_gauges_code_hides_it.py). Each failed before the fix.
- **Cost:** The value is also recorded under the size.
