# `verify` and `mend` passed places that were no copies

A model that tested `b026280d` found it. They exited with 0 for a place that was filled in slices, that lacked its last certificates, that had damaged ones, or that was a second path to one folder.

**Cause.** They asked a place only for some certificate, and read a damaged one as absent.

**Fix.** Both compare each place's record with the latest era. `verify` reads each certificate, and `mend` copies them. The last slice makes a copy, and an earlier one exits with 3 and says what is left.

**Test.** `archive_commands`, in folders and in buckets.

**Cost.** One more request for each era and place.
