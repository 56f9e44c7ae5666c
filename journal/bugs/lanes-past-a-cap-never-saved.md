# A plant dropped stated lanes past a cap, and the sync succeeded

**Found by** the tester `tablets`, a model.

**How it showed.** A tablet was ahead in 160,000 lanes with long names. Four syncs succeeded, and more than half of those lanes never reached the
plant.

**Cause.** The plant stopped noting stated heads at a cap, and the tablet's token then stood for them.

**Fix.** A linked tablet's heads are all kept, up to a limit that no work list's statement reaches. Past that the plant ends its links and forgets its
tokens.

**Test.** `past_the_limit_no_lane_goes_unless_its_tablet_is_away_and_is_named`, in `held/ahead.rs`.

**Cost.** While such tablets are linked, their heads may take seven times as much memory as before.

**Also tried, or left.** Failing the sync at the old cap was considered. The next statement would have filled the cap with the same lanes, so the rest
would never have come.

The case later ran out of time, because adoption had come to take 8 MiB before compression at a time, and surveys all that is left after each
batch. A batch is now up to 8 MiB after compression and 128 MiB before it.
