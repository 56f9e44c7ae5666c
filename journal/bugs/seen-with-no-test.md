# Faults that were seen, and have no test

[The known issues](../../docs/known-issues.md#with-no-test-yet) list these for users. This page says where each was seen.

This may be a wrong answer. It was seen once, and is not traced:

- In a recorded run of `years`, one of 445 deep reads at a tablet differed from the checker's. The record is lost, and either may be wrong. [Later runs](../the-last-fault-runs.md) did not show it again.

These cost time or room, or mislead:

- [The last fault runs](../the-last-fault-runs.md) met slow pages of a tablet's feed, slow cold exports and listings, and slow catching up from buckets.
- In the simulator, a plant's restart for a leap has delayed a hold.
- From reading the code, a plant of `cb3e7c20` may delay a release over an upgraded tablet's stuck shift.
- In one run, an unreadable object that no era needs stopped `archive mend`, even with `--accept-loss`.
- [A few recorded runs](../promises-last-check.md) on a busy machine missed their deadlines, as did [a later one](../promises-of-founding-and-struck-values.md#runs). In [one](two-recorded-runs-untraced.md), restored plants waited over 25 s for their keepers. That is not traced.
- Soon after plants were wiped or replaced, `revoke` was [refused although all were in reach](revoke-refused-after-two-wipes.md). The likely causes are fixed.
- On a starved machine, a shift once [stayed deferred for 270 s](../promises-for-years.md) with its causes held.
- [Tables](../tables.md) miss their targets at a two-core plant with 10 million rows from files.
