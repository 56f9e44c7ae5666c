# A keygen that was cut short left a folder with no token

**Found by** a fixer, a model, by reading.

**How it showed.** With only `key` written, `keygen` and `accept` both succeeded, and the node then would not start.

**Cause.** The first step wrote the key and then the token, and its retry stopped at the key.

**Fix.** The step that finishes the folder writes the token.

**Test.** `a_folder_that_was_begun_no_further_than_its_key_gets_a_token`.

**Cost.** None.
