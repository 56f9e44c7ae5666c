# A wiped tablet's refusal makes an escape

**Found by** a model, as a tester of [the refusal of old rows](only-new-doubled-an-edited-row-after-a-wipe.md).

**How it shows.** A timed log's failure is used as is, and its part is released. The tablet is wiped, and is given the log with `--only-new` before its sync. The part then read `escape`.

**Cause.** That load is now refused, and [a refusal flags each value](refused-value-met-an-old-plan.md) that the tablet does not hold. The two fixes together brought this about.

**Fix.** When the last of its loads is back, the tablet sets each flag that it wrote meanwhile against the rows that it has regained, and withdraws those that they account for.
It finds the flags in its own packs, once for each wipe. A note that lists their parts would not fit for a large file.

Only rows that a flag does not build on count. A restored tablet may have held one of two equal failures, and flagged the second. Counting all rows would withdraw that flag.

The first try saved the withdrawals and left them on the tablet, since the exchange had made its offers. The sync now goes round again, as it does after a suspension.

**Tests.** `cases/reloads/wiped_tablets_refusal_makes_no_escape.py`, `the_sync_that_brings_the_loads_back_delivers_the_withdrawals_of_needless_flags` in the simulator, and two tests in `loading/refused.rs`.

**Cost.** The plant shows the false escape between the two exchanges. A flag for a time with its own offset states only the minute, so an equal failure of that minute accounts for it.
