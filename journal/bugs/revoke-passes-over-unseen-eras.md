# `revoke` passed over eras that its plant had never seen

**Found by** a model, as a tester of [the earlier fix](revoke-ignores-the-archives.md).

**How it showed.** Three plants were destroyed and retired by force. The survivor had restarted while the shares were away, and `revoke` passed there. An archived release lost its trust, and the part became an escape. The same happened at a new plant that reached only an archive that lagged.

**Cause.** A plant took an archive that did not answer for one that had nothing more.

**Fix.** An era's signers hold it until they leave the fleet or lose their disks. So a plant notes which plants the fleet had when it last held all that each archive had, and tells the others whether it has ever done that with its present disk. After any change of either, `archive.lacks` is set until each archive has answered. A census waits up to 10 s for that, so `revoke` still passes straight after `retire`.
Refusing in every outage was turned down, since [a stolen tablet must be revoked then too](revocations-needed-the-archive.md).

**Tests.** `cases/archive/revoke_passes_over_eras_that_it_never_saw.py`, `new_plant_revokes_by_a_lagging_archive.py`, and the simulator's `an_archive_that_is_away_may_have_more_only_if…`.

**Cost.** If a plant joins, leaves, is wiped or is upgraded while an archive is away, `revoke` needs that archive back, or given up, or `--last-seal` or `--allow-stale`. A plant's word on eras has one more flag.

**Later.** [One rule](../revoking-beside-archives.md) replaced this reasoning and its tests in the simulator.
