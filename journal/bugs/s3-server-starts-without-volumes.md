# The S3 server of the tests started without volumes

- **Found by:** CI.
- **How it showed:** The stage `s3` failed once before any test had run. The server said `Not enough data nodes found` for three minutes.
- **Cause:** Its volume server never joined its master. The log shows the first heartbeat just before the master became the leader, so it is probably a race within SeaweedFS.
- **Fix:** `.ci/with-s3` starts a fresh server if one has no volumes after 90 s, up to five times. The tests themselves run once.
- **Test:** None in the project. It was tried with a server that fails at its first start.
- **Cost:** None.
