# Dropped lanes for lists and orders

## The problem

On the working day the tablet's work list set the tail of catch-up, at 1 to 1.4 s. We timed each stage of each answer, at the plant and at the tablet,
in a fleet of four two-core plants with 0.4 of the working day's rates. Other builds ran on the same host, so times are about twice too long.

| 183 answers of 400 lanes, ms | median | 99% |
| --- | --- | --- |
| At the plant, from the request to the last chunk | 133 | 446 |
| Of that, in its steps | 116 | 389 |
| Of that, on a core | 55 | 195 |
| Waiting for a thread; for the state machine; for the archive | 3; 1; 3 | 36; 12; 26 |

Some 74 of those answers were for the run's checks, after the load.

The tablet needed under 10 ms after the last chunk. So a slow list was slow for its own processor time, of which it got half a core. Three of the four slowest syncs had a second cause:
**a drop overtook the answer,** and after 200 to 260 ms the tablet had to ask for all of it again.

The dearest lists were those whose parts had been measured in a shift that was then dropped. That is the normal case at a real plant.

| what a dropped lane cost | a logged lane |
| --- | --- |
| To list its runs, each frame was expanded, and each run checked and hashed | The index has their places |
| Each run was checked and hashed again when it was loaded, with a proof, even for an order | Once, and a proof only if one is needed |
| A lot's runs were encoded anew | Its frames go as they are stored |
| Each drop made a busy lane's encoded blocks useless | |
| Its rows were looked up again at each try, to pin their blocks | |

**Roofline.** A list of 379 neighbours needs 379 look-ups at about 5 µs, a copy of its frames, and some 600 orders at 4 µs: about 5 ms. Each run of a shared part in a shift that no kept block has adds 0.2 ms.

## What changed

- **Listing is apart from loading.** A row for one run of a shift gives that run's place, and the shift's head says whether it is dropped. Listings are cached by their blocks, so they outlast drops.
- **A dropped shift's frames go as slices,** with no expanding, hashing or encoding.
- **Blocks of busy lanes outlast drops.** The archive has the runs in its writer's order, so a block's boundaries moved at each drop. The cache now keeps an order of its own, and a block is known by its runs' ids.
- **A rise waits up to 2 s for a moment with no answer under way.**
- **A pin holds a look-up's result,** so a later try does not walk the directories again.
- **Sampling for busy lanes asks only the log.** It listed each sampled part whole, so every plant fetched 31 random parts a second for nothing.
- **Fetches cost less.** Their threads last. Blocks within 16 KiB of each other take one request. A folder is read on many threads only after two slow reads in a row:
  it used to take any 5 ms for a far share, and on full cores it then started 32 threads for each call.

| option for a drop under an answer | outcome |
| --- | --- |
| Keep the dropped files open for older snapshots | Not built. A slow tablet would keep the disk's room, and a full disk drops in order to get it. |
| Go on from the new floor | Not built. The answer's marks are places, and those have changed. |
| Let the rise wait | Built. An answer that begins during the rise, or in a storm, can still be overtaken. |

| option for blocks | outcome |
| --- | --- |
| Cut them by height, which no drop changes | Not built. A shift builds on heights of hours ago, so each would spoil an old block. |
| Keep the cuts by place, and compare sets | Not built. At the busiest lanes the two orders differ at most cuts. |
| An order of the cache's own | Built. A chunk's mark then covers only what has come below the lowest run that has not. A resumed answer goes by places, so that it always gets further. |

## What it gained

One run each of the same four plants and seed, on the busy host, so the tails are weak evidence. The second run has [recent parts](recent-parts.md) too.
It lacks the blocks that outlast drops, the sampling, and the class below. The changes were not measured one by one.

| | before | after |
| --- | --- | --- |
| Catch-up, 99% | 573 ms | 451 ms |
| Receipts, 99% | 41 ms | 46 ms |
| An answer under load on a core: mean; worst of about 100 | 40; 107 ms | 32; 85 ms |
| Its time at the plant: median; worst | 119; 482 ms | 102; 512 ms |
| An answer after the load, to a tablet that has its own runs, on a core, 99% | 195 ms | 226 ms |
| Loading lanes, as a share of a plant's profile | 5.8% | 6.9% |
| A plant's cores | 1.39 | 1.42 |
| Peak memory | 623 MiB | 543 MiB |

None of the second run's slowest syncs was overtaken by a drop. **Orders gained nothing that we could measure.**

A trace of the scheduler then showed that the answers' threads ran for 1.4 s, slept for 1.3 s, and **waited 6.1 s for a core.**
So up to three answers at a time now run in a class of their own, just below the urgent jobs. More than three are a storm, and run as before. What the class gains has not been measured by itself.

## Memory

| what held a plant's 623 MiB, by a heap profile | MiB |
| --- | --- |
| The allocator's spare pages, and all else outside the live heap | about 200 |
| Folded lanes: the laws' evidence; their raw runs | 60; 50 |
| Expanded frames and decoded stencils | 60 |
| Fetched blocks | 40 |
| A second copy of archived runs, now gone | 28 |

The rest is in small pieces. The bounds of four caches were cut: heads to 48 MiB, frames to 16, archived blocks to 64, and leased pins to 32.
Folded lanes may still grow to 1,152 MiB, so they are the first suspect in a longer run.

## What is left

The profile of an answer is flat: finding rows 18%, reading and checking blocks 11%, listing 16%, loading 21%, encoding 12%. A lane's first load for an order is alike, and over half of it is the laws' own folding and sifting.

- A rise still empties the memo of rows, and a reader's cached lane that has a run among the dropped ones.
- A run of a shift that goes in no slice needs its whole frame expanded and hashed.
- The dearest step of a drop is now the fold before it, at 5 to 9% of a plant. Half of that is the catalogue's skim.
- Lists of thousands of short lanes are no quicker.

## Wrong guesses

- **The list waits for the archive, or behind other jobs.** With folders for archives, both together were a twentieth of its time.
- **Loading lanes parses JSON and builds regular expressions.** Neither shows under a load. Plans are decoded once, and cached.
