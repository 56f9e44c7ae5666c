# Tables, listings and readings did not say that a part was stale

**Found by** a model that tested [the rule for stale parts](../what-a-tablet-shows.md).

**How it showed.** `table findings` at a tablet lacked a crack, with no warning. Over the API, only `/v1/work` and the feed had the mark.

**Cause.** Only the commands and the pages worked it out, from the work list.

**Fix.** A listed part has `stale`, a reading has the header `Twinlaw-Stale`, and `table` warns.

**Test.** `mistakes::a_tablet_says_when_it_reads_a_part_that_it_does_not_follow`, and the seeded test of every view.

**Cost.** None. A table's own rows still have no mark.
