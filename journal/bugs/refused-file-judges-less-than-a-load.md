# A refused file was judged by less than a load is

- **Found by:** A model that tested clients.
- **How it showed:** Ten kinds of refused file stopped no part, such as one with a measured Max outside its limits.
- **Cause:** The skim had its own, shorter list of what fails, and dropped all limits or verdicts of a row at its first error.
- **Fix:** It shares the load's rules for extremes and zones, keeps the limits and verdicts that can be read, and takes DFQ's scrap limits. A QIF pass is believed only where a bonus is allowed. A value in a comment [was mended later](refused-file-missed-a-value-in-a-comment.md).
- **Test:** `cases/files/refused_file_misses_plain_failures.py`
- **Cost:** None.
