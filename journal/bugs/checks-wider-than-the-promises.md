# Five checks of the simulator were wider than the promises

**Found by** models that read the checks against the guarantees.

| check | what passed | now | planted bug that it catches |
| --- | --- | --- | --- |
| `keepers` | A start without an order, if any one keeper lost it to a snapshot. That hid [a bug](keeper-rolled-back-beside-a-wiped-one.md). | Each keeper must have lost it to one. | `overlooking-a-wiped-keeper` |
| `backup` | A backup that opened with more entries. That hid [a bug](sound-backup-cannot-be-restored.md). | It must pass the check of `restore`, and gain only the tablet's own shelved shifts. | `checking-a-backup-after-its-rescue`, `backing-up-without-the-shelf` |
| P3, P8 | A copied call that was half saved, or saved by a disk that held it | Each patch is counted by its place in the call. | `saving-a-held-call-again` |
| `releases` | A release past a copied failure, after any disposition on its part | Only a disposition of one of its copies ends it. | `ending-copies-with-any-disposition` |
| P7 | All idle traffic, while a tablet asked another for an orphan | The excuse is gone. No seed has needed it. | None |

**Why seeds missed `trusting-a-restarted-keeper`.** The fault that was aimed at it mostly failed to hide the order. The end of a short cut healed a longer one, and other faults broke in.
It now goes by the plant's list of keepers, and also strikes once the fleet is calm.

**One excuse is new.** Seed 80001239 at f969615 put seven plants of nine back to 98 ms after their first start, and one started without an order whose holder it had not met.
The guarantees have always listed that case. The simulator had covered it with its wide excuse for rollbacks, and now has an exact one.

**Two planted bugs had stopped being bugs.** A release also waits for a newer lease, and a tablet also seals in memory. `releasing-blind` and `keeping-no-room-to-seal` now take both guards away.

**Cost.** Seeds with over five plants run up to 25 s longer in virtual time.
