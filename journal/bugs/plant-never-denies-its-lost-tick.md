# Plants go on awaiting a running plant for its lost tick

**Open.** Seed 40033836 of the simulator found it just before `eda9d0ee`, and 40051518 at that commit.

A plant has lost one of its ticks, and a tablet's patches rest on a later one. The other plants ask that plant for the tick every few seconds. In the first seed it neither sends nor denies the tick, and the second ends in the same state.
So nothing is adopted or called stranded within the check's time, and the status goes on naming that plant under `awaits`.

In the first seed the patches are on both plants' shelves, and the tablet's sync says `deferred`. So nothing is lost, but no plant shows them. The cause is not found, and whether `adopt` ends the wait is not tried.

## Other seeds of that sweep

All have the theme `eras`. These are read from their traces or statuses.

| seed | commit | what happens |
| --- | --- | --- |
| 41007767 | Just before `eda9d0ee` | A run on one plant's shelf has not reached another plant after 150 s. The plants' histories are equal. |
| 41014478 | `eda9d0ee` | Every disk fills. A plant with an archive uses up its whole reserve, and does not admit another plant's hold. [Only commits can now use it](reserve-went-to-another-program.md). |
| 41016850 | `eda9d0ee` | A retried hold gets a second receipt. That plant's jobs stall for longer than its `archive_slow_ms`, so it probably wrote the hold without its archive, as it should. The check excuses that only after a fault of the archive. |
