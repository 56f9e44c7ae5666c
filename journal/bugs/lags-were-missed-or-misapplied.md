# A recall missed some slow clocks, and believed a fast plant's

**Who found it.** The model that built the plant's record of lags, and the one that tested it.

| how it showed | cause | fix |
| --- | --- | --- |
| `--since` spared a slow tablet's value that another tablet had delivered. | No plant saw that clock. | A carrier notes the clock against its own, and tells both to the next node. So its own error cancels. |
| A lag that showed after a recall left the part released. | Nothing swept the recall again. | The lags that reach its `since` are part of a recall's stage. |
| A plant that was a month fast for one sync voided a sound value. The record of lags brought this bug. | A lag was kept for good, and added to every earlier date. | No value is later than a plant's witness of it. And a check whose time has not come is dropped once the tablet agrees with the plant. |

**Test.** The last three tests of the simulator's `ages.rs`, and three cases in `cases/recalls/`.

**Cost.** A tablet writes a note when it meets one with unsent work, and sends about 50 bytes for each tablet that it carries. A new lag lists the recall's lanes again.

**Still open.** [Files and standing links](files-and-standing-links-told-no-clock.md) were mended later. A carrier whose clock
is set forward on the way tells too short a lag. The tablet's own next sync with a plant mends that, if it has unsent work and is still slow.
