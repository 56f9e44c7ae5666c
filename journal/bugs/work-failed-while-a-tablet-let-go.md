# `/v1/work` failed while its tablet let go

**Found by** a tester, a model.

**How it showed.** The call got 503 `archive-stalled` at a tablet, which has no archive.

**Cause.** The tablet changed logs during the call. Readings are then tried again, but the work list, the status and the library's reads were not.

**Fix.** They are.

**Test.** `cases/tablets/work_is_answered_while_a_tablet_lets_go.py`.

**Cost.** Such a call takes up to twice as long.
