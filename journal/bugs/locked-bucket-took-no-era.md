# A bucket with Object Lock took no era

- **Found by:** A model, with a stand-in for S3 that refuses writes as Amazon documents.
- **How it showed:** No era was made, the store passed its budget, and the status said only `InvalidRequest`.
- **Cause:** A bucket with a default retention period refuses a write that has no checksum, and `object_store` sends none unless it is told to.
  The plant also dropped the server's message, which says just that.
- **Fix:** Each write has `x-amz-checksum-sha256`. A signed request needs that hash anyway, so the library computes it once. Errors show the server's message.
- **Tests:** `each_write_has_the_checksum_that_a_locked_bucket_demands` and
  `a_refusal_shows_the_servers_message_and_a_page_that_is_no_refusal_shows_its_status` in `places`.
- **Real servers:** Three of the four tests in buckets were run against SeaweedFS 4.18 with a retention of one day in compliance mode, and passed. That server neither demands
  nor checks the checksum, so it shows only that locking and the header do no harm. Amazon's own service was not tried.
