# A level plant refused readings for a minute after its disk was mended

**Found by** the simulator, in `photos` 840000033 at `cc89ba68`.

**How it showed.** A plant's disk failed, and was mended. The plant caught up with every other plant. Yet 21 s later it refused its feed and its released parts, and failed its tablets' syncs, since it "cannot save other nodes' history". Nothing was lost.

**Cause.** All streams share one record of the disk's trouble. The disk had refused a tablet's stream, and that tablet was then revoked, so its packs never came. A later stream from a plant ended for want of a cause, which is no fault of the disk.
The plant still marked the old trouble as being about history that a plant has, and only that kind stops readings.

**Fix.** A plant's stream marks the trouble only if the disk refused that stream. The seed fails without the fix, and passes with it.

**Test.** `rests::tests::a_tablets_unsaved_stream_is_no_lag_behind_plants_until_the_disk_refuses_a_plants_stream`. It is a unit test, since a whole fleet shows the fault only if two downloads race.
