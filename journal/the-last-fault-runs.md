# The last fault runs

A model that wrote none of the product listed the manual's promises, and played [the recorded check](../promises/README.md) with new seeds.

## Promises and their checks

| page | promise | checks |
| --- | --- | --- |
| [Guarantees](../docs/guarantees.md) | P1 to P9 | Those with their numbers |
| | No release against a failure or a recall | `failures stop releases`, `recall stops releases`, `lot stops releases` |
| | A retry counts once, and the feed misses nothing | `P8 once`, `keys`, `an old retry counts once`, `feed` |
| | A failing disk gives an error, and no damaged bytes | `errors have a cause`, `P2 same basis` and `a photo has its bytes`, in the themes of disks |
| | What an earlier release stored reads the same | `rolling` and `eras-rolling`, for `cb3e7c20` only |
| | Where the copies are, and when a disk has caught up | `copies`, `sites`, `synced`, `P8 own orders`, `P8 empty` |
| | A missed hold or failure makes an escape | `P4 basis` |
| [Stamps](../docs/stamps.md) | A release needs fresh stamps of different people | `verdicts`, `stamps are listed`, `stamps back a release` |
| | A withdrawal holds each stamped part | `lot held`, `lot stops releases` |
| | Warrants run out; `--since`; a registrar's withdrawal; stamps of operations, dispositions and revisions | **None here** |
| [Auditing](../docs/auditing.md) | A replay gives a node's bytes, by both verifiers | `P2 replay`, `an archive's export is whole` |
| | An export has each known recall | `recall exports`, `struck exports` |
| | What was known at a time | `dated exports`, which is new |
| | A kept file stays | `a load names its file`, `P1 photos` |
| | An altered export is refused; `--compare`, `--min-plants`, `--why`, `replay --original` | **None here.** They need no fault. |
| [Upgrading](../docs/upgrading.md) | Old and new run side by side, and a node can go back | Every check, in `rolling` and `eras-rolling` |
| | Finalising waits for old plants, and then switches the laws | `finalising waits for old plants`, `laws 6` |
| | Old tablets in a finalised fleet; finalising with the root key offline; the old program's refusal afterwards | **None here** |

| mechanism | where it meets wipes, restores, splits and failing archives |
| --- | --- |
| Photos sent ahead, eras' uploads, recent parts | Each theme with archives. The load keeps a few parts busy and lets others rest, and plants drop every few seconds. |
| The catalogue's copy in a backup | Each restore from a backup in those themes. Every plant's listings are judged in the end. |
| Kept originals | Each theme but `clocks` |
| A mute plant | One-way splits in any storm, and `hubs` |
| Releases that fetch ticks | Narrow lines in any storm, `sick`, `sick-sites` and `hubs` |
| Paused keepers | **It had met none.** A plant tells a pause from a cut only on a direct link, and every link here had a proxy. The new theme `direct` has none, and so has no splits. |
| Dated exports | **They had met none.** An auditor now asks for them in `lost-cause`, `lots`, `years`, `eras-restores`, `eras-sick`, `hubs` and `direct`. |

No check shows that a mechanism was used in a run, only that the answers were right.
