# Plants went on awaiting a running plant for its lost tick

**Found by** the simulator, in seeds 40033836 and 40051518. The second fails at `f2223b22`, and seed 61000775 of `budgets` fails at `210a56ac`.

**How it showed.** A tablet's patches rested on a tick that a restored plant had lost. That plant neither sent nor denied the tick, so no plant showed the patches.

**Cause.** A plant does not announce the large shifts that come in its backlog, so neighbours that settled them long ago do not say so. They count as spreading for five minutes.
With enough of them the plant counted as flooded, and a flooded plant does not survey its shelf. Until it has, it denies nothing that may be there.

**Fix.** The survey waits only for a flood that the plant has yet to fetch. What spreads from here cannot hold a missing cause.

**Test.** `budgets::gaps::a_lost_tick_is_adopted_while_the_shifts_of_its_plants_backlog_count_as_spreading`, in the simulator.

**Cost.** A plant that has fetched all of a storm may survey its shelf while others are still fetching.

## Other seeds of that sweep

All have the theme `eras`. These are read from their traces or statuses.

| seed | commit | what happens |
| --- | --- | --- |
| 41007767 | Just before `eda9d0ee` | A run on one plant's shelf has not reached another plant after 150 s. The plants' histories are equal. |
| 41014478 | `eda9d0ee` | Every disk fills. A plant with an archive uses up its whole reserve, and does not admit another plant's hold. [Only commits can now use it](reserve-went-to-another-program.md). |
| 41016850 | `eda9d0ee` | A retried hold gets a second receipt. That plant's jobs stall for longer than its `archive_slow_ms`, so it probably wrote the hold without its archive, as it should. The check excuses that only after a fault of the archive. |
