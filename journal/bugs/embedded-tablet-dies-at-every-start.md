# An embedded tablet died at every start

**Found by** a model, by reading.

**How it showed.** It was not run. An unreadable sector in a mapped index gives `SIGBUS`, and only `twinlaw serve` removed the index as it died.

**Cause.** Nothing else noticed the sector before it was mapped.

**Fix.** A tablet's start reads its index and catalogue, and makes them again if the disk reports a lost sector.

**Test.** `a_tablet_makes_an_index_with_an_unreadable_sector_again_before_it_maps_it` in the runtime's `wide_damage.rs`.

**Cost.** A tablet's start reads up to 256 MiB of each. An embedded plant, or a larger index, is not covered: see
`cases/known/embedded_plant_dies_at_every_start.py`.
