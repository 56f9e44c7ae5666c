# `revoke` took a frontier that had had no census

- **Found by:** A model that tested the rules for `revoke` on real processes.
- **How it showed:** A lone plant was put back to a snapshot while its shares were away. `revoke --data` refused there. With a file from `GET /v1/frontier` it passed
  with no warning, and a soundly released part read `escape` once the shares were back.
- **Cause:** A file said only what was wrong with it, so one for which nobody had asked looked like one for which all had answered.
- **Fix:** `twinlaw frontier` always writes `unheard`, also when that is empty, and `revoke` refuses a file without it. A new field would have made `cb3e7c20` refuse the file.
  Marking the API's answer as stale would have missed the files of earlier releases.
- **Test:** `no_revocation_rests_on_a_frontier_that_had_no_census`.
