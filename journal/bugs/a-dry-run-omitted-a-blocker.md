# A dry run omitted a blocker until its part was read

- **Found by:** A model that tested b026280d.
- **How it showed:** With a value and no revision, `unjudged-value` came only after a reading.
- **Cause:** The sieve dropped every value of a lane with no revision.
- **Fix:** It keeps one bare value of each characteristic.
- **Test:** `a_dry_run_gives_the_same_blockers…` in `crates/runtime/tests/replica/lots.rs`.
- **Cost:** One row for each characteristic of such a lane, or for each bare value if the lane also has a voided gauge.
