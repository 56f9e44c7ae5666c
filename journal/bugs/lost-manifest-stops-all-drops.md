# A lost manifest, or an earlier release's damaged era, stopped all drops

**Found by** a model, as a tester of [the earlier fix](damaged-era-stops-all-drops.md).

**How it showed.** A manifest had a flipped bit in every archive. The plant that had written that era had its whole log, and never dropped again. If it was the latest, no era was made either, and the status named no remedy.
The same happened after an upgrade with a flipped bit in a directory that `b026280d` had written.

**Cause.** An era was written again only once its manifest had been read, and always in the present format. The round's own failure hid the remedy for an unreadable latest era.

**Fix.** The plant takes the number of an era's packs from a later era, and writes it in the format that it had, or in that of each neighbour. The status gives both problems.
Nothing else says where the latest era ends. So an operator removes its certificates, as the status says, and its history is archived again.

**Tests.** `cases/archive/lost_manifest_stops_all_eras_and_drops.py` and `earlier_releases_era_is_not_written_again.py`.

**Cost.** A plant whose log has another order writes up to two useless eras' objects.
