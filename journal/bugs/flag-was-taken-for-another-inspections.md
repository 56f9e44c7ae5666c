# A flag was taken for that of another inspection

**Who found it.** A model that tested b026280d. Another found more of the kind in the first fix.

**How it showed.** A sheet was corrected to an overall fail. `--replace` said that it was recorded, and the part was released.

**Cause.** A flag could pair with an equal one from any load.

**Fix.** It pairs only by a time of day, or within a log that the file is a version of.

**Test.** `loading/restated.rs` in the tests of `twinlaw-runtime`.

**Cost.** A flag may be saved twice, and then needs two dispositions.
