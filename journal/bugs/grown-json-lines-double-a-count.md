# A grown file of JSON Lines doubles its counts

**Found by** the tester `tfiles`, a model.

**How it showed.** A file was loaded, gained a line and was loaded again. Its old count of 1 read 2.

**Cause.** A file's key covers all of it. Only measurements and flags are compared with what is recorded.

**Fix.** None yet. It is what the fix for measurements left.

**Test.** `cases/clients/grown_json_lines_double_a_count.py` is marked as expected to fail.

**Cost.** None.
