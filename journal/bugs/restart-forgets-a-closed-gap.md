# After a restart, an idle tablet's syncs failed while any plant was down

**Found by** a model, as a tester of [the earlier fix](sync-succeeded-past-what-was-let-go.md).

**How it showed.** Every plant had lost the shifts that a tablet had let go of, and its syncs succeeded again. A plant then restarted while another was down, and each sync there got 503.

**Cause.** The tablet's last shift had no entries, so no tick adopted it. Only the plant's memory said that the gap before it was gone for good, and finding that out again takes every plant.

**Fix.** The plant saves such gaps in a note.

**Test.** The simulator's `a_plant_remembers_that_what_went_is_gone_for_good`.

**Cost.** One small note. A plant that has yet to hear every other plant about the gap still gives 503, since the absent one may have those shifts.
