# A file that was refused for its key stopped no part

- **Found by** a model, as a lead with no test.
- **How it showed.** A file with a failing value was sent under another file's key. It was refused, and its part got no flag.
- **Cause.** `key-reused` was not among the refusals that stop parts.
- **Fix.** It is now.
- **Test.** `a_file_that_is_refused_for_its_key_stops_its_failing_part`.
- **Cost.** None beyond that of any refusal.
