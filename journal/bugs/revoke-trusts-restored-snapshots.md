# `revoke` voided archived work after snapshots were put back

**Found by** a model, as a tester of [the earlier fix](revoke-passes-over-unseen-eras.md).

**How it showed.** The three signers of an era were put back to snapshots while the shares were away. The fourth plant had never seen that era. `revoke` of a tablet passed, and its archived value no longer counted once the shares were back.

**Cause.** Each snapshot still had the note that its plant had heard every archive. Such a start looks like any restart.

**Fix.** Plants also say whether they have heard each archive since they started. While an archive is away, `archive.lacks` is set if the plants that cannot say so are enough to sign an era.

**Tests.** `cases/archive/revoke_after_snapshots_voids_archived_work.py`, and the simulator's `an_archive_that_is_away_may_have_more_once_three_plants_have_restarted`.

**Cost.** If three plants, or both of two, stop while an archive is away, `revoke` needs that archive back, or given up, or `--last-seal` or `--allow-stale`. A plant's word on eras has one more flag.

**Left.** A fleet's only plant still trusts its disk. A plain restart and a snapshot give it the same bytes. [It must revoke a stolen tablet](revocations-needed-the-archive.md) after the first, and a refusal would hit both.
The simulator's `a_fleets_only_plant_that_may_be_put_back…` shows that, and is expected to fail.

**Later.** [One rule](../revoking-beside-archives.md) replaced this reasoning and its tests in the simulator.
