# A refused file that called an invalid failure valid stopped no part

- **Found by:** A model that tested that fix.
- **How it showed:** A DFQ value was marked invalid, and its flag was disposed of. A later save called it valid and was refused, and the part was released.
- **Cause:** [A fix](refused-copy-of-an-invalid-value-made-an-escape.md) spared each value that a flag quotes, whatever the new file says of it.
- **Fix:** The value is spared only if the new file still marks it.
- **Test:** [refused_file_calls_an_invalid_failure_valid](../../cases/files/refused_file_calls_an_invalid_failure_valid.py), which failed before the fix.
- **Cost:** None known.
