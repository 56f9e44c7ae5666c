# A table by heat leaves out a row whose comment names it

- **Found by:** A model that tested the fixes of the readers.
- **How it showed:** The row has a heat of its own, and its comment a second one. A recall of the second finds the part, and the table lacks the row.
- **Cause:** The second heat is only on a note of the part.
- **Fix:** None was tried.
- **Test:** [table_misses_a_second_heat_in_a_comment](../../cases/files/table_misses_a_second_heat_in_a_comment.py), marked as expected to fail.
- **Cost:** None.
