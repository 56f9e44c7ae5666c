# A lot or a revision in free text was dropped

**Who found it.** A model that tested b026280d. Another found more of the kind in the first fix.

**How it showed.** A sheet titled `Lot 4711` escaped that lot's recall. One titled `Drawing rev B` met a plan of revision C.

**Cause.** Those phrases were known to be harmless, and only a title's operation was kept.

**Fix.** One reader takes fields from titles, remarks and names, in all formats.

**Test.** `nothing_dropped.rs` in the tests of `twinlaw-files`.

**Cost.** A title's `Rev 2` that does not say whose it is counts as the part's, and may stop a release.
