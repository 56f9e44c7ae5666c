# QIF and DFQ dropped heats, limits and failures

**Who found it.** A model that tested f2223b22.

**How it showed.** A heat or a revision on a QIF model was lost, and a QIF plan left out `10 +0.1`. A DFQ field for all parts moved a failure to the first part, and a count or an empty field hid a failing value.

**Cause.** The readers looked only in listed places.

**Fix.** A heat on any QIF element is kept for each part that may rest on it. A plan's words are checked as those of results are. The DFQ values are flagged or refused.

**Test.** `nothing_dropped.rs` and `accounted.rs` in the tests of `twinlaw-files`.

**Cost.** A recall may hold a part for a heat that the file gives only to another.
