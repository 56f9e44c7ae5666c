# The promises, checked from outside

[promises/](../promises) was written for laws 3 and log format 1. A model that wrote none of the product brought it up to laws 4, log format 2,
the rules for counting, and sites. It went by the manual and `/openapi.json`.
It read the store's source only for the system calls that the power loss must stand in for. Later it read the code for sites, to follow up seed 71020.

## What was added

| the manual's promise | how it is checked |
| --- | --- |
| Laws 4 | The checker's own laws have fields and demands, numbered fixes, doubts between copies, and `resolve`. No plain run brought a value into doubt, not even `again` with 4,422 patches saved twice. So `doubts` aims at that, and its first run had 27 `resolve` steps. |
| Log format 2 | Lost sectors take up to eight pages, and often hit the head. Wide damage may take the whole head, or delete the file. A power loss can also undo a hard link. |
| A release needs over half | A split of two and two used to let both sides pass. Now neither may, from the moment of the split, and a majority must judge a release. |
| Joins, and `retire --force` | A new plant must wait beside a dead one. A minority's `retire` must be refused, its forced one must let it release, and in the end all must count again. |
| Sites | A site's link is slowed to as much as 0.6 s before it is cut, so that a receipt which did not wait would show. The other sites must show its orders while it lies dead, since its tablets or its rebuilt plants could hide a loss later. |

`planted.py` plants 80 violations, one for each check, and all are caught.

## The runs

Two or three ran at once, all but 71038 on the same four cores of a machine with 32, whose load average was 45 to 220. The builds were debug builds. No seed was played twice.
Where the checker was at fault, it was mended and the same record was judged again.

| seed | theme | commit | outcome |
| --- | --- | --- | --- |
| 71000 | `power` | edd0dfcc | Checker faults 1 and 2. All else held. |
| 71001 | `site-loss` | edd0dfcc | Held, after checker fault 1 |
| 71002 | `power-and-loss` | edd0dfcc | Held, after checker fault 1 |
| 71003 | `sectors` | edd0dfcc | Held, after checker fault 1 |
| 71004, 71006 | `wide`, `members` | edd0dfcc | Held |
| 71005 | `failing-disks` | edd0dfcc | [A start exited](#a-start-with-no-room-for-a-new-store), which the manual did not allow. All else held. |
| 71007 | `site-power` | 33b941ec | Held |
| 71008 | `counting` | 33b941ec | Held, after checker fault 3 |
| 71009 | `sites` | 33b941ec | **Broken:** [`sites` was too high](#a-plant-that-joins-under-load-passes-for-another-site). [One recovery was late](#what-was-late). |
| 71010 to 71018 | `restores`, `rollback`, `again`, `clones`, `lost-cause`, `mixed`, `stolen`, `disks`, `long-split` | 33b941ec | Held |
| 71019, 71021 | `small`, `named-keepers` | b8484d29 | Held |
| 71020 | `everything` | b8484d29 | **Broken:** `sites` was too high, as in 71009. All else held. |
| 71022 | `again`, with two rounds of `doubts` | b8484d29 | Not judged, since [a restore took over 90 s](#what-was-late) |
| 71023 to 71026, 71038 | `site-power`, `wide`, `sectors`, `power`, `doubts` | b8484d29 | Held |
| 71027, 71028 | `site-loss`, `webbed` | b8484d29 | Held |
| 71039 | `doubts` | b7496013 | Held |
| 71040 | `everything` | next | Held. No plant joined. |
| 71035 | `counting` | next | Held |
| 71036 | `sites` | next | **Broken:** [one order did not get its implied second site](#a-plant-that-has-just-joined-knows-of-no-other-site). All else held, and `sites` was never too high. |

"Next" is b7496013 with two changes that were then under way: a release takes one round trip (4d332c1c), and uneven round trips are believed only after many more of them (521d9ec2).

No judged run lost anything that was promised, or gave a wrong reading or verdict. After a power cut, a site of four took holds in 5.4 to 8.4 s.

### A plant that joins under load passes for another site

Seeds 71009 and 71020 had no `--site`. In each, a plant joined, and for 16 s and 10 s the fleet took it for a site of its own. Some 150 and 200 receipts counted one site more than the fleet had.
No link to it was slowed on purpose, but its first eight round trips went through a starved machine. A `sites: 2` of that time could have meant two copies in one building. Nothing was destroyed then, so nothing was lost.
The checker does not excuse this. The second of those two changes is aimed at it.

### A plant that has just joined knows of no other site

In 71036 a plant with no `--site` joined a fleet of three sites. For its first 11 s it answered with `sites: 1`, also one hold with `min_copies: 3`, which implies two sites.
The receipt was true, and [the manual](../spec/sites.md#where-a-plant-stands) puts plants at one site while nothing is known. But the fleet had long known that it has several sites, and a client that relies on the implied second site got none.
Nothing was lost. [Both faults are mended](bugs/joining-plant-misjudges-its-site.md).

### A start with no room for a new store

In 71005 a plant was wiped, and started while its disk gave `ENOSPC`. It exited with status 1, and its next start was ready in 1.1 s. That is meant, and [the manual](../spec/storage.md#recovery-and-damage) now says so.
The checker excuses it only for a node that has not served since its wipe.

### What was late

- **71009: a starved machine explains it.** A plant took 36 s to be ready after its restart, 34 s of them after the heal. Nearly every plant was out of touch with every other, also on links that had not been cut, and handshakes timed out.
  All those links pass through one proxy, which looked through every node's open files for each new connection. It now looks once for a burst of them.
- **71022: the machine explains only a part.** With more cores, the same `restore` of 104,047 entries took 39 s of processor time. In a profile of its slow part, 87% went to loading the lanes of components from the log,
  for releases that were being judged again. One export there had 40 lanes and 13,646 receipts, and `replay` judged that in 4 s. The restore ended sound. It is slow, and is not mended.

### The checker's own faults

1. Listings now name a bad component of any assembly. The checker expected one only in a released assembly, which is still right for the feed.
2. It read a part at a frontier from a tablet that withheld that part, and took the documented 400 for an error with no cause.
3. It left a plant out for good once it had been retired. After a forced retirement, it thought that the majority could hear nobody.

## Not checked

Dated values, further values, and folders of earlier releases. [A later check](promises-for-years.md) has eras, budgets and lots. The themes `brokers`, `frayed`, `no-loss`, `slow-disks`, `clocks`, `webbed-no-loss` and `shift-change` were not run.
