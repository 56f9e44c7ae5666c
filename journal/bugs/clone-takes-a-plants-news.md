# A plant's clone takes the news that a tablet had for the plant

**Found by** the simulator, at seed 130011606 in the run at 1045e98. The seed fails at 17f1268 and 5b5de14 too.

**How it showed.** A tablet with a work list had a standing link to one plant. It fetched runs from a second plant, and 40 ms later stated its list to a running clone of the first.
The second plant and the runs' writer then lost their disks. The tablet kept the runs, but its plant had not asked for them 150 s later. It did at the next sync.

**Cause.** `has_fetched_news` is kept for each writer id, and a sweep acts on it. A fetch from the clone that begins before the sweep clears it. 3b615ef covered only runs that come from the clone itself.

**Fix.** When a fetch has brought new entries, the tablet asks again on its standing links to all other plants, and not only on those to the peer's clones. It does not leave that to the sweep.

**Test.** `clones::a_connected_tablet_tells_its_plant_of_runs_from_elsewhere_though_it_has_told_that_plants_clone`, which failed before. The seed passes.
