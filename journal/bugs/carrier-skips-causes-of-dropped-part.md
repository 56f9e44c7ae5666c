# A carrier did not fetch causes in a lane that it had dropped

**Found by** the tester `starts`, a model.

**How it showed.** A carrier took a shift on a part that had just left its list, but not that part's lane. With the writer and the plant lost, the
shift was stranded.

**Cause.** The statement had one change for each lane, and `Dropped` replaced `Once`. Any answer then cleared the lane from those to fetch, also an
answer from a peer that lacked it.

**Fix.** The lane is stated twice. A carried suffix stays unread until the log has all its entries, and each peer that hands its chain over is asked
once.

**Test.** `a_carried_lane_is_asked_for_though_it_has_just_left_the_list` in `follow/tests.rs`, and the two tests of causes in the simulator's
`delivery/carriers.rs`.

**Cost.** A carrier verifies each carried suffix a second time, in the background.
