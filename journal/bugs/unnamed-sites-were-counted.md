# A receipt counts sites that only round trips suggest

A model that listed the weakened promises of `b026280d` found both bugs.

**One slow building passed for two sites.** Two unnamed plants 100 ms apart answered `sites: 2` after 30 s. They get the same
bytes at the same times whether they share a roof or not, so no better measurement helps. `sites` and `min_sites` now count
names alone. Round trips still choose where copies go, and receipts still wait for those.

**`min_copies: 2` passed with one site just after a founding.** Plants that had yet to be placed were taken for mates. While no
two plants are known to be apart, such an order now needs a copy at each unplaced plant. A plain refusal was the other option,
but a starved machine may stay unplaced for long. The first fix also awaited plants that had never counted or were replaced, which its tester
found (`cases/members/dead_newcomer_stops_min_copies.py`).

Cost: an unnamed fleet gets `sites: 1`, and 503 for `min_sites` over 1, until it has names. Tablets and eras still take a far
plant for another site, since waiting for every unnamed plant would let one dead plant fill all disks.

Tests: `only_sites_with_names_are_promised` and `a_second_copy_in_a_new_fleet_waits_for_each_plant_that_may_be_elsewhere` in the
simulator, and `cases/sites/slow_building_passes_for_two_sites.py`.

Changed tests: the marked case of the second bug demanded `sites: 2` of the very two plants for which the first forbids it, so
the simulator's test replaces it. The simulator makes its old demands of `likely_sites`, which is the old count. Its tests of
`min_sites` name their sites, and so do all fleets of several sites in `faults/` and `promises/`.
