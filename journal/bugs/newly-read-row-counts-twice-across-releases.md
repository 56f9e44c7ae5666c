# A row that is now read further counts twice across releases

- **Found by:** A model that tested the fixes of the readers.
- **How it showed:** Two tablets that are apart load one file, and one has an earlier release. Values with a numeric gauge code, or with a zone in their heading, count twice.
- **Cause:** The two releases make different patches of the row.
- **Fix:** None was tried.
- **Test:** [row_with_a_gauges_code_counts_twice_after_an_upgrade](../../cases/files/row_with_a_gauges_code_counts_twice_after_an_upgrade.py), marked as expected to fail.
- **Cost:** None.
