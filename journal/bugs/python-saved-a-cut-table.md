# The Python client saved a table that was cut short

- **Found by:** A model that tested b026280d.
- **How it showed:** Behind a proxy that sets Content-Length, a broken connection left half a table and no error.
- **Cause:** A read of a given size raises nothing at an early end.
- **Fix:** `table` raises if any of the length is left.
- **Test:** `test_an_answer_that_may_be_cut_is_an_error`.
- **Cost:** None.
