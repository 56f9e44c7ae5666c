# An independent check of membership, sites and the log

A model that wrote none of these changes tried them on real processes, with the rules as the specification. All verdicts are model-labelled. The machine was overloaded, so no time here is a benchmark.

## The cases from outside the project

229 cases on disks, sites, addresses, fleets, links and growth ran against `c4336da9`, and 207 passed. No failure was a regression.

| failures | kind | what came of them |
| --- | --- | --- |
| 12 | They look for a plant's `log.v1.*` or `shelf.v1.*`, and break before they judge. | All pass with `log.v*`, and with offsets past the head of 40 KiB. |
| 6 | Names, balancers and certificates, which had not landed | All pass now. One needed the fix below. |
| 1 | `returning_site_retires_the_fleet` retires with no majority, which is now refused. | It passes with `--force`. |
| 1 | `bystander_waits_for_an_operator` | It fails at `7f7db13` too, and is a stated wait. |
| 2 | The two that time a slow link and a slow sync | That work was not due. |

Six of the twelve also read the framing from offset 0: `damaged_tick_blocks_plant`, `salvage_needs_twice_the_disk`, `sector_of_ticks_not_mended`, `start_after_cut_is_quadratic`, `unreadable_sector` and
`verify_cuts_and_says_sound`. The others are `backup_hides_shelf_damage`, `broker_never_reopens`, `cut_log_still_vouches`, `damaged_shelf_still_vouches`, `reopening_plant_exits` and `start_alone_applies_again`.
Two more passed while their damage missed the records: `backup_drops_history_after_damage` and `index_and_pack_damage`. They also pass once it hits.

## Trials

| area | what was tried |
| --- | --- |
| Counting and releasing | Splits of two and two, a fleet of two, and plants that join, return or start alone on a minority's side. `retire` with a majority, with none, and forced on both sides. |
| Upgrades | A fleet of each release, with a plant that had left. A plant and a tablet were each killed at up to 59 of the first changes that the new build makes to the disk. |
| Sites | Named, found and mixed. Each mix of `min_sites` and `min_copies`, linked and cut off. A mate with a slow disk or link. A site that is destroyed, full or stalled. Six kinds of power cut at sites of four and five. |
| Disks | Twelve ways to remove or replace a running node's files, and the backup that the refusal names. Eight failures of writes and syncs, and six errors of direct reads. |
| Names | Ten lists with the plant's own address, dead ones, a tablet or other new plants |
| Single bugs | Twelve ways in which a part with only own patches joins a list. Six ways to carry an unused revocation. A photo at a waiting plant. |

## Found

**A tablet fell back on the plant that had just refused it.** A name's first address leads to the same full plant. The plant answers that second link only at its next try, so the link looked sound, and
the tablet ended those to sound plants. Delivery took 6 or 12 s, and once over 30. Now no link to a plant serves while one says that it cannot save, and twelve runs took 5 to 8 s. The test is in `crates/sim/tests/sim/reach.rs`.
Its first form, with a large patch, passed without the fix.

These were left as they are:

- A plant whose log is cut short or overwritten in place while it runs goes on acknowledging, and loses those orders. `verify` and the next start report it. That is a disk that someone edits.
- A new plant that starts alone and reaches nobody founds a list, and releases over the fleet's holds. The guarantees now say so.
- A tablet takes a file with an unused revocation of a device that it has never heard of, and hands that on. Only a node that has the device's later work can refuse it.
- For under a second after a founding or an upgrade, unnamed plants know of no second site, and `min_copies: 2` is answered with `sites: 1`.
- If direct reads fail with `EINVAL`, a disk that stops reading behind its cache still costs a tablet its patches. That error means that the file system has no direct reads.

## Rewritten tests and checkers

| what was checked | verdict |
| --- | --- |
| In `cases/starts`: `plant_returns_to_one_half`, `snapshot_forgets_who_started_alone`, `abandoned_list_stops_a_join`, `split_at_an_earlier_recalls_end_makes_escapes`, and the two that now force a retirement. The case on a revocation's file. | Each demands its rule's outcome. |
| The deleted cases on own patches and on a photo | Both still pass, and tests beside the code show the same. |
| The cases on an earlier release's journal and corrections, with the two on twins that were merged into a third | Each demands its rule's outcome, and every variant is kept. |
| The simulator's `founding`, `keepers`, `in_touch`, `leaving` and `whole_or_nothing` | Sound. Three now cut a plant off later or not at all. Each still fails with its rule for starting switched off. |
| The test of a slow hub in `spreading` | It no longer demands that the hub sends least of all, and now counts who sends it ticks. |
| The store's tests for format 2 | Names and offsets changed. The test of a torn tail now covers only plain files. |
| The simulator's check of keepers | With a quorum of three it excused more than the guarantees listed. That follows from starting beside a dead machine, so the guarantees were mended. |
| `is_withheld` in the fault runs | It excused any part after any change of a list. Now the part must have joined. |
| `behind` in the fault runs | It held a paused tablet to a plant's 6 s, where the limits say 20 s, and so failed seed 1. Each role now has its limit. Another model checked that against the limits, and that plants are still held to 6.5 s. |
