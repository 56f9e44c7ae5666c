# An embedded node died at every start

**Found by** a model, by reading.

**How it showed.** It was not run. An unreadable sector in a mapped index gives `SIGBUS`, and only `twinlaw serve` removed the index as it died.

**Cause.** Nothing else noticed the sector before it was mapped.

**Fix.** Each start reads the index and the catalogue, and makes them again if the disk reports a lost sector.

**Test.** `a_node_makes_an_index_with_an_unreadable_sector_again_before_it_maps_it` in the runtime's `wide_damage.rs`.

**Cost.** A start reads all of both. Under `twinlaw serve`, which catches the signal, it reads up to 256 MiB of each.

**Later.** At first only tablets did that, and only up to that size. The `known` tester, a model, showed it for a plant in
`cases/clients/embedded_plant_dies_at_every_start.py`.
