# A simulator that reads the logs

## The problem

The exchange and the keepers are a few thousand lines of state machine, and their faults need three or four things to
coincide. Three scripted stories passed at the first try. Of the first 200 random seeds, 90 failed.

## Choices

**Jobs run in one piece, at a drawn time, and their results are applied at a later one.** Running real threads under a
scheduler would also find races inside the store, but a seed would cost far more. The gap between a job's commit and
its result turned out to be enough to find several of the bugs below.

**The checkers read each node's log and shelf after every step, and do not ask the node.** Checking only clients'
answers was the other option. It cannot say whether a loss was the fault's doing or the system's, since it does not
know what was on which disk when the disk was wiped. With the logs, an excuse is exact: whatever had no copy at that
moment. So seeds may wipe any number of nodes at once, and no rule about how many has to be trusted.

**Whether a failure is open is judged without the laws.** The check of releases counts a failure as open only while
nobody has asked any plant to dispose of it. That misses some, but a bug in the laws cannot hide from it.

**Planted bugs are patches.** Feature flags would not rot, but they would put code that skips an fsync in the product.
Two patches stopped applying within an hour of being written, one of them twice, which is why the script checks that first.

**Most seeds are short.** With 30 to 150 actions and `verify` on every node, 3,000 seeds took 37 s on 12 threads of a
busy machine. Signatures were about a quarter of a profile, and nothing else stood out but repairing flipped bits. Now
seven seeds in eight have 15 to 60 actions, and two nodes verify.

## Bugs that it found

Each number is the seed of the run that found it. A seed is the same run only in the same tree, so these name the
commits (`git log --grep 'simulator seed'`) and do not replay today. None was a wrong reading, and none was in the laws.

False or weaker acknowledgements:

| seed | what happened |
| --- | --- |
| 22 | A keeper answered for a shelved tick while the ticks before it were only in its memory |
| 108 | A plant with two links was declared as a keeper twice, and counted as two copies |
| 1488 | After a timeout an order said 2 copies, though its one keeper was one that a restart may do without |
| 5707 | A restored plant became ready when its grace ran out, in the middle of fetching its own ticks |
| 210 | A sync succeeded without patches that were saved before it was called |
| 2 | A sync succeeded without its photos, if the history had come over another link |
| 81742 | A sync succeeded since its last suffix had been adopted, while earlier ones were still deferred. My first fix closed another hole, and the seed still failed |
| 305348 | A tablet was not asked for the packs before an adopted suffix, though it had them |
| 76794, 98643 | A carried suffix with two branches of a fork was let go of when either was safe |
| 161, 323 | A carrier was told to let go of the last copy of a photo |
| 127 | A sync said that it had received nothing, since a commit was seen before its job's result |

Stuck for good:

| seed | what happened |
| --- | --- |
| 19 | One flipped bit in the notes or the work list kept a node from starting |
| 421 | So did one in a tablet's index, if reading the journal was what met it |
| 112637 | With no fault at all, two tablets' shifts each built on the other, so no plant could admit either. One had served its lanes in the middle of a shift |
| 31948 | What a tablet admitted during a shift went in one suffix with it, not always in causal order |
| 56027, 70727 | A work-list tablet never fetched the root's packs before one that it had deferred |
| 2504 | A wiped plant waited for a tick that nobody had, because its keeper had shelved a later one |
| 161 | One orphan in a file held up every other pack in it, on each node that the file's packs passed through |
| 519 | A connected tablet that restated its list on a second link was never told of a change again |
| 604 | A tablet trusted its "two plants have it" mark after both had been wiped, and did not retry a failed hand-over |
| 53 | A tip shown during a stream that failed was never answered, so the sync never ended |
| 53 | A new writer's later packs could not be verified while its first was deferred |
| 9131 | A tip that a damaged index had hidden was owed for ever |
| 208181 | A plant with no new commits served work lists from its damaged index, after the rebuild |
| 436 | A deferred suffix whose staged copy was damaged could not be adopted. The same code forgot a shelved suffix that it could not read at the start |
| 31 | A damaged pack from the middle of a shift was never mended, since alone it is refused |
| 359, 1331 | A plant took its clone's address for its own, or one clone for all |
| 44, 56 | Two tablets passed the same packs round for ever, and packs from files were never let go of |

Valid history refused, and lesser faults:

| seed | what happened |
| --- | --- |
| 0 | Bulk overtook a hello, and the link was closed |
| 28 | A tablet sent the first packs of a shift that it was still writing |
| 1944, 201879 | A tablet's file had one pack twice, and seemed to end in the middle of a shift |
| 1239 | A suffix that was only deferred was reported as invalid |
| 35462, 53482 | A carried file could not be cut into its shifts, for lack of their enrolments |
| 172 | An empty sync took two round trips after a fork |
| 212986 | After a long pause a keeper shelved a tick and took it straight off again |

## Where the checkers were wrong

- A flipped bit in a staged suffix makes it invalid, so its refusal is right. Staged files have no checksums, and adding
  them would slow every import to spare one refusal and a second fetch.
- The read that finds a damaged index fails by design. The last reads now come after a rebuild.
- An adoption can bring one side of an order, whose receipt then cannot be checked.
- The 500 B of an empty sync are for one chain. Each fork, carried chain and root's chain is offered too.
- A keeper can get a lost tick back from a tablet, just after the plant has compared with it.
- The keepers that answer for a tick may have been declared after it.

## What keepers assume

The first guess was that one assumption is enough: at most one of a plant and its keepers is without its disk at a time.
There were four, and two of them excused wrong answers that a better rule avoids. [keepers.md](keepers.md) has that rule, and
`contributing/simulator.md` the excuses that are left.

## Runs

Each was on 16 threads of a 32-core machine that was busy with other work.

| commit | seeds | failed | time |
| --- | --- | --- | --- |
| `c692c50` | 0 to 99,999 | 8, from five causes | 747 s |
| `e56d1fd`, with those fixes and new lists of keepers taking effect through the old | 0 to 99,999 | 2: seed 81742 again, and 48531, which the same fix cured | 612 s |
| `231278c` | 100,000 to 114,999 | 1: seed 112637 | 83 s |
| `d761f05` | 100,000 to 124,999 | none | 115 s |
| `8e65502` | 0 to 99,999 | 2: seeds 9598 and 15499, in which a plant that found no list of its keepers started without an order | 309 s, on 20 threads |
| `c04cb24`, with vouching and narrower excuses | 0 to 99,999 | 1: seed 85942 | 522 s |
| `311de04` | 0 to 99,999 | **none** | 328 s |
| `4535e33`, on 5 threads | 0 to 39,999 | 3: seeds 37180 and 37772, which were fixed, and 35904 | 436 s |
| `2c6f971`, on 8 threads | 0 to 39,999 | 1: [seed 35904](lost-causes.md#what-is-left) | 334 s |

Runs between `8e65502` and `c04cb24` were stopped early, once they had found these:

| seed | what happened |
| --- | --- |
| 52 | Two more fields in the hello took an empty sync to 503 bytes |
| 5750, 6454 | Wiped plants that knew only each other told a third that it had never declared keepers |
| 3438 | A connected tablet was never asked for a photo, after the plant that fetched it lost its disk. The fix then asked twice a second for photos that were gone, which was seed 85942 |
| 56618 | A carrier had the last copy of the pack before an adopted suffix, and only the writer was ever asked |
| 8492 and six more | After a work list was fetched early, the next sync stated its lanes again |
| 6273, 30012, 49775 | The checkers were wrong. They did not wait for an adoption to spread, took a right refusal of an operator for a fault, and demanded an order that only a backup had brought back |

With [wipes aimed at lost causes](lost-causes.md#a-cause-on-no-disk), four more seeds failed, and each time a checker changed:

| seed | what happened |
| --- | --- |
| 6093 | Only a plant's running clone had a tick's cause. That is now a stated limit. |
| 5320 | A carrier was told that two plants had a pack, and let go of it just after both were wiped |
| 15689, 9484 | Every copy that had counted was wiped. A plant had the tick only on its shelf, where it could not offer it. |

New causes still turn up about once in 50,000 seeds, and any change to the product deals the seeds anew.

In the clean run, a plant that had lost a disk and had copied orders started 23,733 times. It was ready without such an order in 1,085
starts since every copy was destroyed, in 58 since nobody in reach knew that the holders exist, in 9 because of a clone, and in 5 since
a keeper was rolled back unawares. Once it had to be started alone.

The seeds that passed in the second run had 905,462 faults, 5.3 million patches, 884,457 answered orders and 587
adoptions. A plant that had lost a disk and had copied orders started 24,566 times. It became ready without such an
order in 1,333 starts since a keeper had lost it too, in 106 since nobody in reach knew of its keepers, and in 3 because
of a clone. Twice it had to be started alone. Seeds wipe far more disks at once than any real fleet would, so these
show which assumptions matter and are no estimate of risk.

At `c04cb24`, of 200 seeds, the planted bugs were caught in 100 (fsync), 40 (publishing), 146 (ordering), 39 (signature),
21 (catch-up), 156 (absent copy) and 29 (release).

## Guarding a redesign

The exchange was about to be rebuilt around relays, and its rules for starting, releasing and adopting were about to change. The simulator
could not have guarded that. Seeds stopped at five plants, where relays do nothing. Seven regressions were pinned by seed, and with one
timer changed four of them passed with their bugs put back.

### What was changed, and why

**Regressions are scripted.** Each runs under six sets of timers, apart from one about the store, which has none. With its bug put back, each failed
every time, at 8be4330. Two first attempts passed with the bug in place. A file that repeats a suffix shows that bug only if the suffix is
the last of its chain in the file. And no brute force over damaged bytes reached the start that failed, since it needs a restored tablet's shorter
twin of a run. A later test, of a route from an ended link, took three attempts and an invariant before it could fail. It was landed once in between, when it could not.

**A timer's range stands beside its default.** The other choice was a list of ranges in the simulator, which would have gone stale with the first new timer.
Each is drawn on its own, also differently on each node, so a timer that depends on another has to be computed from it. Draws are
even on a logarithmic scale, and half of them are at an end of the range.

**Thresholds are drawn like timers.** A plant works in another way when it is 4,000 ticks behind or has 4,096 suffixes that no other has, and no seed
came near either. Seeds that large would be too slow to run by the thousand. Lowering the thresholds instead found a false `copies: 2`.

**The new checkers were written from the promises, before their fixes.** Each was switched off until its fix came, so the code of the day was its first
planted bug. Of 600 seeds, that code failed P9 in 10, `held` in 47, `photos` in 9 and `status` in 62, and 2 started without an order under the excuse that was to go. `pieces` failed 1 of 1,500.
`copies` and `backup` failed none: the first was fixed already, and the known fault of backups needs a lane of over 256 runs, which no seed has.

**P9 counts back from when the core hands out the committing job.** Counting from the commit would blame a plant for a pause between its last
check and its write, which no design can prevent. Counting from when the order was sent would excuse a release that had waited 30 s.

**Convergence hides a broken relay,** since plants keep comparing and get everything in the end. So each seed now ends by timing a hold.

**The disk is guarded.** It panics if the core's thread uses it. In 200 seeds that happened about 95,000 times: a tablet read its log at every step to
learn whether it must seal, locators read seals, transfers spilled to files, temporary files were removed wherever they were dropped, and a waiting
suffix loaded runs to look for its cause. A spool that a job writes behind the core's back was considered for transfers. Moving the whole spool into
the job, while later pieces wait, needs no lock and left the store alone. The gain was not timed, since it shows only when a disk stalls.

Seeds got dearer. 3,000 took 23 s on 16 threads before the new checkers, and 2,000 took 30 s after them, on a machine that was busy both times.

### What it found

| seed | what happened |
| --- | --- |
| 1061921 | A shift was routed from a plant whose link had just ended. The want named that link for ever, and streams left the chain to it, so one plant never got the shift. |
| 1065367 | Past the limit of lone suffixes, one record stood for two, and only the later was spreading. A tick built on the earlier and said `copies: 2`. |
| 1038870 | Two plants each accepted the other's dial just before a cut. Each took its half-open link for a link, and neither dialled for 20 s. |
| 1040468 | Sorting a tablet's file moved a pack away from its photo, and a carrier let the photo go with another writer's pack. |
| 1047591, 1050264 | A tablet did not tell one plant of runs that it had fetched from another, since it never asked again, or sent a stale locator. |
| 1121782 | After a long disk fault a plant still rested from fetching a tablet's chain, though it had since saved more of that chain. |
| 1136163 | Plants asked each other twice a second for eight lost photos. The earlier fix slowed only questions about many. |
| 1055538 | A whole-history tablet's hash changed over a backup, when its clone had sealed the runs in its journal. |

### Where the checkers gave way

| seed | what changed | why |
| --- | --- | --- |
| 1050543 | A plant may start without an order if its disk was put back to when it was a fleet of one. | It looks like a lone plant that has restarted. This replaces a wider excuse. |
| 1072832 | The simulator runs `adopt` when a tablet's cause is in a tick behind a stranded one. | That tick is not gone, so no automatic step may pass over it. |
| 2075972, 2092996 | An adoption need not wait for a plant that has never met the fleet. | Nobody can know that it exists. |
| 2035962, 2067290 | The operator waits 15 s before `--start-alone`. | At once, it took away the time in which wiped plants fetch what is left. |
| 1073213 | The budget for idle traffic grows with the drawn rate of heartbeats. | That seed compared three times as often as the default. |
| 561255, 1032411 | An idle sync is measured with the tablet cut off from other tablets, and its jobs ended. | The checker had miscounted the packs that it carried. |
| 1046058 | A plant counts as having kept its disk only once it has been ready for 8 s. | It lost power before it could note that it had been ready. |

## The last of 200,000 seeds

A run of 200,000 seeds at 440e1fa had left nine untraced or open. Each was replayed at that commit. Each fix below has a scripted test, which was seen to fail without it.

| seed | cause | fix |
| --- | --- | --- |
| 4052937 | Loose lanes lack whatever their first holder's log had. Another plant copied them, found a tablet's head in them, and asked the tablet for nothing. | Loose lanes are now surveyed for their own causes, like the suffixes that rest on them. |
| 4003061 | A carrier had one pack twice, from a link and from a file, with and without its photo. The table of the shelf kept only the later copy. The earlier was never offered or removed, and it became the last copy. | The table keeps every copy. A plant had the same leak. A suffix with several chains is now offered whole until all of it can go. |
| 4159661 | Whether the log has a carried suffix's entries is mostly a question for the index. For a restored writer's shorter twin of a run, it loads the run. | The job that shelves the suffix answers it. |
| 4148584, 4162444 | A link to a plant counted for all of its addresses. Two empty clones met each other, and neither dialled the plants that had their disks. | After 5 s beside an empty plant, a waiting plant tries that one's other addresses. Doing so at once would double the dials of every founding. |
| 4081926, 4146255 | The only keeper had once refused another writer's suffix, and was never asked again. | Fixed earlier, in a1ee85f. |
| 4083183 | The simulator gave a clone the mark of a first start, so after a wipe it founded a fleet. No real clone has that mark. | The simulator |
| 4155311 | An image took a keeper back to a moment when it was the whole list. The wiped plant heard it, and had no reason to wait for another. | The checker: see below |

The rests after a full disk were suspected of never ending. Those of chains and streams are looked at in every sweep. That of photos was not, so a
connected tablet's photo waited for its next offer as well, and could be over 32 s late. It is now looked at too.

The first test for 4052937 passed with the bug in place. It had two runs in the lane, and the tablet's locator named both, so the plant noticed the missing one anyway.
With six runs the locator leaves out the first.

### Seeds that revoke, retire and clear

A node that leaves is destroyed first, so every checker can stay as it is. It counts as a plant that is down until an operator's word has been taken.
Revoking a node that goes on running was left out, since the checkers would need a second notion of what must be delivered.

The first 3,000 such seeds found three faults, all in retiring:

- A plant that was linked to a retired one took it to be alive, and undid the retirement everywhere. But a link outlasts its plant by 5.5 s, and a hello can be on its way too.
  Now only the retired plant itself can undo it, which it does as soon as it is sent the roster.
- An adoption waits for a plant of which only history has come, but `retire` refused such a plant, since it was not on the roster.
- A retirement at a plant whose roster is out of date can lose to an earlier return of the same plant. This is left, since the status goes on naming the plant and a second `retire` works.

### Themes

`--theme` gives one family of faults about half of a seed's actions. The first 2,000 seeds of `losses` failed twice, where the plain run had failed once in about 9,000. Both were faults of the checkers.

### What the next runs found

These came from [runs of over 100,000 seeds](fault-runs.md#the-simulator-on-new-seeds), and from a few thousand of each theme. Each fault of the product has a scripted test that failed without its fix.
Those of starting and of releases are in [keepers.md](keepers.md) and [in-touch.md](in-touch.md).

| seed | at | what happened |
| --- | --- | --- |
| 62079 with `clones` | 7f90e49 | The reverse of 4148584: both plants were wiped, and their clones were linked to each other and so dialled neither. A plant whose own clone is empty and waiting now tries every address. |
| 72532 with `losses` | 1ac7688 | A tablet named a seal that the plant lacked, and left a lane under it to the work list. The lane left the list before it was stated. All lanes under such a seal are now stated. |
| 7000310 | 12dbb6a | A file was being shelved as its carrier turned to following everything. It was never admitted, and had the last copy of a photo. |
| 6009582 | about c38e56b | My fix for 4003061 removed the second copy of a pack once the first was admitted, and with it a photo that only the second had. That copy is now read again first. |
| 6134612 | about c38e56b | The sync of a repaired bit failed on an idle plant, and its next order got that error 12 s later. |
| 8072203, and 9010350 with `clones` | a46f61c, about 2d7ceea | A tablet fetched runs from a plant's clone, and took the plant to know of them. |
| 10671434 | 34ff9bd | A whole-history tablet had admitted a tick on top of a run that it had once fetched for its list. The plant got the tick by comparison, and asked for causes only of what was handed over. |
| 12580447, 12078875 | 3a4801d | `verify` read only the parts of the index that lead to some row. A flipped bit elsewhere failed a later call, once, after `verify` had called the node sound. It now checks every checksum. |
| 12020391 with `leaving` | 3a4801d | Two syncs handed over one tip, which waited in memory at a plant whose disk failed. Only the first was answered. This is the kind of 4066539, whose fix covered only tips on the shelf. |
| 6116913, 9005305 | about c38e56b, about 2d7ceea | The checker did not count the patches of a pack that it had first seen on a shelf. The second passes with only that mended. |
| 11 seeds | | The simulator did not look at the calls of a node that had left, or struck a node after it had declared the faults over. |
| 5072052, 5134264 | 070532d | The first is 4148584 again. The second took a round trip too many in a mechanism that has since been replaced. |

### Where the checkers gave way

| seed | what changed | why |
| --- | --- | --- |
| 4155311 | A start without an order is excused if a keeper in the list that it believes once had a later list, and an image took that away. | The plant then sees just what it would see if it had died when the image was made, and in that case it must start. The old excuse named only holders of the order itself. |
| 9032518, at about 2d7ceea | The same, if the start finds no list, and another plant had one that an image took away. | All other plants then stand for the list. The first form of this also excused a plant's own image, which a second reading caught. |
| 9051939 with `leaving`, at about 2d7ceea | A call that had failed when its tablet was cloned is not made again. | It may be on the clone's disk, and the same patch recorded on two clones is two entries by design. |
| 10670112, at 34ff9bd | The sync before a measured one is repeated if it was referred. | The measured sync was that plant's first contact, which takes a second round trip when lanes have left the list. |
| 10102031, at 34ff9bd | A log is damaged past repair only if the fleet has a second plant that is no clone of the first. | A plant that has only a clone is a fleet of one. It is ready at once, with what is left of its log. |
| 20810 with `losses`, at d9adbc3 | After a sync that succeeds, patches may be on the plant's shelf and not in its log, if they rest on a run that was destroyed everywhere. Their photos are then not demanded. | The patches rested on a tick behind a stranded one. The product is meant to let such a tablet sync, and the checker of convergence demands that it does. |

### Sites under jitter

A site is made of plants whose least round trip is at most 6 ms. With 40 ms of jitter a lucky ping can join two plants at any time, and each change of the tree puts off
the reports on a shift by 1.5 s. A plant now keeps the distances that it has while a shift spreads there, for up to 30 s. A new link's first three pings still count at once.

In 1,500 scripted fleets of eight plants with that jitter, an order waited for a shift for this long:

| | over 1.4 s | over 2 s | over 3 s |
| --- | --- | --- | --- |
| before | 51 | 16 | 6 |
| after | 34 | 5 | 1 |

So it is rarer and not gone, since a plant that does not have the shift yet, or has settled it, still moves. In a script that moved one of twelve plants to the first site every half second,
the order even waited longer than before. Two scripted tests could not tell the two builds apart in the right direction, so only a unit test guards this.

## Checks that were restored

The operator's wait of 15 s went, as did the conditions that switched off `copies`, `prompt`, P7 and mending, and none of that broke a seed but for the two exceptions that [the reference](../crates/sim/README.md) now states.
The new faults found four bugs: [a hole at the last mark](bugs/hole-where-the-last-mark-was.md), [an unreadable sector](bugs/unreadable-sector-never-mended.md),
[a retired keeper](bugs/retired-named-keeper-has-no-stand-in.md) and [a shift stranded too soon](bugs/stranded-beside-an-unsurveyed-tick.md).

Two kinds of failure are left, and neither is excused. A tablet whose list has grown is served nothing while it shows a run that plants have only on their shelves. That is about one seed in a thousand, and the failure says
"the work list has grown". In one seed of 4,000, two connected tablets went on asking each other for a lane, though no plant had anything stranded, so traffic never died down. That is not traced.
The first kind has since been [narrowed to the parts that joined](bugs/grown-list-gets-no-holds.md), and what is left of it is excused and counted. The second is [traced and fixed](bugs/refused-answer-is-sent-for-ever.md).
A third showed once in 1,200 seeds, and is [fixed](bugs/carrier-is-asked-for-causes-at-each-sync.md). A plant asked a carrier at each sync for the causes of a shelved shift, which the carrier lacked too. So a sync with nothing missing took two round trips, and P7 allows one.

One more was seen once, with a fault that is not in the seeds. A second carrier let go of a photo that no plant had, after a plant had called an earlier seal of its writer safe.
[Scripts found several ways to that](bugs/carrier-drops-a-photo-of-another-pack.md), but the seed is gone, so it is not known which it took. The writer and the first carrier showed no sign of having lost it.
