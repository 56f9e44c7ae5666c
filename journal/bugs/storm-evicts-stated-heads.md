# Other tablets pushed a tablet's stated heads out of a plant

**Found by** the tester `starts`, a model.

**How it showed.** After a broken sync and two large first contacts, a tablet's syncs succeeded without the plant getting its hold, and the part was
released.

**Cause.** The plant forgot the heads to make room, and went on honouring the tablet's token. The tablet also took a former lane as dealt with once
the plant had noted it.

**Fix.** A plant that forgets a tablet's heads forgets its tokens too. A tablet takes former lanes as dealt with only when a sync has ended level.

**Test.** `past_the_limit_no_lane_goes_unless_its_tablet_is_away_and_is_named` in `held/ahead.rs`, and `cases/links/storm_evicts_stated_heads.py`.

**Cost.** A tablet that only ever has standing links states such former lanes again on each new link, for as long as the plant lacks their packs.
