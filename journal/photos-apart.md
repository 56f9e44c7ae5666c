# Photos at two sites, and not at every plant

## The problem

On [the working day](where-the-time-goes.md), photos were 25 of the 28 MB/s that each plant got. Every plant checked each photo, logged it with parity, and passed it on. Three plants put it in an era, and
all forty read that era back from both archives. The photos filled 34 of 40 disks in 432 s. No reading depends on a photo's bytes, so none of that work was needed for an answer.

The least that the promises allow is one transfer between plants, two files, a write to each archive, and a read of each archive by each holder. For 40 plants that is 1.25 MB/s of files at an average plant, and not 25.

## The hard part: what the other plants know

Moving bytes is easy. But a plant asks a tablet for a photo only if its store *wants* it, that is, if history cites the photo and the log lacks it. A plant that wants nothing tells the tablet that all is saved.
With photos at two plants, the other 38 would want every photo for ever, and so would each era's manifest. If they simply forgot, a photo whose shift came through a link that then broke would never be asked for: a loss.
So something must end the wanting, exactly, at every plant, and across drops, leaps and restores. We weighed four ways by reading the code, and built only the last.

| way | why not, or why |
| --- | --- |
| Each plant looks in the archives | 2,000 requests a second at the reference rate. An era must follow from its packs, so its manifest could never forget a photo. |
| A mark for each writer: "photos are archived through this seal" | It grows only with the writers. But it needs its own gossip and its own file, one lost photo holds the mark back for ever, and forks and adopted runs need rules of their own. |
| An unsealed stub in place of the photo's bytes | It would travel as photos did. But anybody could send one, and unsealed packs reach eras only by a special path. |
| **A sealed item in a tick** | It is signed, spreads with ticks, lands in eras and backups, and costs 34 bytes a photo. It took one new kind of item. |

The store takes each id in that item for a copy of the photo with no bytes. It gets the same row in the index and in an era's directory, so wanting, assurance and eras needed almost no change.
If the tick is lost with its plant, the photo is wanted again. Some plant then finds it in the archives, holds it, and says so anew.

## Before a photo is archived

For a second or so, or for as long as the archives are stalled, two plants have the only copies. Each holder tells all plants what it holds, and that word lasts as long as the link. This one register answers five questions:
whom to fetch from, whether to ask a tablet, whether a tablet may let go, what the status calls missing, and whether a holder has been lost. It is in memory only, and is bounded by what the holders' disks take.

We did not choose holders by a hash of the photo's id. The first holder is wherever the tablet is, so a hash would add a third copy, and the status would still not know what exists.

## Smaller choices

- **One file for each photo.** A log of photos would need compaction, since photos leave in any order. The files have no parity: a damaged one is fetched again from the other holder or the tablet.
- **Each holder reads back for itself,** as a plant does before a drop. Taking the tick's word would halve the reads, but two plants may see different folders at one path.
- **Photos have their own queue and threads.** They no longer share a commit, its lock or its sync with values.
- **A photo is hashed once where it arrives.** The pack around a tablet's photo has a hash of its own, which proves nothing more than the photo's id, so it is not checked. Between plants there is no pack and no attempt to compress.
  A read-back is compared with the bytes at hand, and is hashed only if there are none.
- **A plant keeps no photo that it fetched for a reader.** A cache would take room from the old parts, which orders wait for.

## What it gains

One build ran six plants of two cores at two sites for 10 s, with 50 reference shifts and 1,000 orders a second. Five photos a shift are the working day's 25 MB/s. The fleet that was not finalised keeps every photo at every plant,
and also writes eras in the earlier format. Each column is one run of one seed, while other programs took 0.2 to 0.9 of each plant's cores. Every answer was right.

| | every photo at every plant | photos apart | no photos |
| --- | --- | --- | --- |
| Sent to peers by a plant, MiB | 136 to 298 | 50 to 77 | 11 to 26 |
| A plant's peak disk, MiB | 267 to 294 | 26 to 28 | 26 |
| A plant's cores | 1.37 to 1.82 | 1.07 to 1.31 | 1.01 to 1.22 |
| Peak memory, MiB | 443 | 208 | 187 |
| A photo is at two sites: median and p99, ms | 623, 2,490 | 344, 590 | |
| A shift is saved | 369, 590 | 344, 516 | 46, 96 |
| A shift shows at the last plant | 156, 303 | 111, 197 | 92, 139 |
| An order has its receipt | 37, 121 | 28, 57 | 24, 41 |
| A hold shows at the last plant | 46, 147 | 26, 51 | 24, 43 |

"At two sites" also counts a photo that both archives have, and these were local folders. Photos still cost the others something while the cores are full: a tenth of a core, and 16 ms of a receipt's p99.
A tablet's link takes 200 ms for the photos, after 46 for the values. So about 100 ms of the median are not explained, and the target of 300 ms is missed. We did not profile that, nor time the smaller choices one by one.

## Wrong guesses and mistakes

- We expected a generator's polls to see both holders. With archives in local folders a holder can let go within one poll, so `held-photos` now also names the archived photos, and the report takes two archives for two sites.
- The simulator found a sync that never ended. The last photo of a download could not be saved, and cancelling a download that had already ended did not conclude it.
- It also found that a lone plant never looked in its archives, since that look followed a peer's empty answer.
- A file that could not be read stayed a copy for ever. Photos now get the same tries as the log, and a file with a lost sector is set aside.
- Twenty tests filled a plant's log with photos, and so no longer made an era. They use long notes now.
- A plant may drop a logged photo that another plant has archived meanwhile, on the word of an attested era. Three of the simulator's checks had to learn that. At first the plant read nothing back, which [could lose the last copy](promises-of-photos.md).

## What is left

- Second copies share the bulk socket of their link with shifts, so a shift can wait behind a megabyte or so.
- An export fetches its photos one at a time.
- A photo that every archive has lost is not asked of its tablet again while the log calls it archived.
