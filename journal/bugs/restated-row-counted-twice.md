# A row that was read otherwise counted twice

**Who found it.** A model that tested b026280d. Another found more of the kind in the first fix.

**How it showed.** A file counted twice under another `--date-order`. So it did under `--only-new` once it had gained a lot. A file that had been replaced read as recorded.

**Cause.** A row that equalled no recorded row was taken for new.

**Fix.** A row that may be a recorded one, and a row that was replaced, refuse the file and ask for `--replace`.

**Test.** `loading/restated.rs` in the tests of `twinlaw-runtime`.

**Cost.** More loads need that option.
