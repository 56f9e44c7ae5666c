# Cutting the exchange into parts that own their state

**Problem.** `Exchange` had 49 fields, and 48 files had an `impl Exchange`. It was declared at the root of the crate, so Rust let every one of those
files touch every field. Many of the structs in those fields had no methods of their own: the code that shelved a suffix set two fields of the carrier, and
the code that ended a download cleared a flag of the photos. A sealer or a download could not be tested without a whole simulated fleet.

The aim was that each part owns its state, with no change in behaviour.

## What a part is handed

Only the last option was built. The others were ruled out by reading the code.

| option | why not |
| --- | --- |
| Every part returns a list of actions, and the top carries them out | Nearly all actions are "send this" or "run this job". A message is stamped with its link's hop count as it is sent, and sending moves the link's heartbeat. Each part would need an enum and a loop to do what one call does. |
| Each call takes just what it needs: the time, a timer, a snapshot | Small parts such as the roster's list already worked like this. But held history needs the store, the role, the links, the time and a dozen timers in most of its methods. |
| Two arguments: facts to read, and links to send on | Jobs, notices and random numbers belong to neither, so it became three. |
| **One `Node`, which holds no part** | Chosen. It has this node's identity, the time, the history, the links and the outbox. |

The compiler keeps the rule. `Exchange` and `Node` moved into `wiring/`, and their fields are private to it. A part sees `Node` through methods, and has no
way to name another part's state. The wiring cannot see a part's fields either, except the fetch's table of wants, which guards its own.

A part starts its own jobs with `node.job`. A small trait finds the part again when the result comes, so a job and what follows it still stand together in the
source. When other parts must hear of something, the part returns a value. Three that have many such things (`held`, `follow` and `watch`) queue events, and
the wiring takes those after the call.

## Where it differs from the first plan

The plan had ten parts. Each was to read only the links and the holders, and one file was to have `impl Exchange`.

- **A part may be lent another to read.** Choosing the next pull depends on the intake's backlog and on the disk's rests. Copying those into the fetch would make two
  truths that must be kept equal. A `&Intake` in the signature says the same and cannot change anything.
- **Three records on each link may be changed by parts:** its opening, what the peer has shown, and since when it has had lanes to fetch. The opening is one
  exchange's ledger, to which six parts add. Maps by link in each part would all have to be asked before an exchange could end.
- **The wiring is a directory.** What is left in it is real: whether an exchange is over depends on seven parts, and what an offer means depends on at least eight. One file of 2,000 lines
  would hide that and not remove it.
- **Deadlines are still mostly polled.** Only the intake, the relay and `touch` say when they next need to run. The rest are swept every 50 ms, as before. Exact deadlines
  would change when things happen, and then the check below could not have been used.

## Counts

| | before | after |
| --- | --- | --- |
| Fields of `Exchange` | 49 | 30: 27 parts, the `Node` and two times |
| Files with `impl Exchange` | 48, all over the crate | 22, all in `wiring/` |
| Lines in those blocks | 5,157 | 2,027 |
| Files of more than 300 lines | 9, up to 394 | 2, up to 312 |
| Unit tests | 66 | 104 |
| Lines in the crate | 16,075 | 19,584 |

Other work went into the crate at the same time, so the last two rows are not all from this. It added 29 of the tests and about 2,300 of the lines. The plan had
expected lines to fall by a tenth. They rose, because of the tests and their bench, the methods that stand where a field was read, and longer signatures.

On the way, the sealer's three flags became five named states, and five copies of the code that saves a note became one. The host's errors were strings, and are now
a `Deferral`. Most callers still pass on only its text: passing on its kind would change when a tablet rests, and what a failed sync says.

## Showing that nothing changed

The simulator hashes the time of every step and every byte sent. For each step, it was built at the commit before and the commit after, and ran seeds 0 to 499.
Cachegrind counted the instructions of seeds 0 to 19. Two runs of one build differ by 2 million.

| step | digests that differ | millions of instructions before | change |
| --- | --- | --- | --- |
| `Node` | 0 | 35,265 | +7 |
| Transfers | 0 | 35,269 | +24 |
| Sealing, carrying, photos | 0 | 35,284 | +37 |
| Dialling, openings, intake, fetch | 0 | 27,492 | +6 |
| Held history | 0 | 25,738 | -30 |
| Work lists, spreading, links | 0 | 24,575 | +9 |

The exchange's own functions are only 2 to 3% of those instructions, so the sum of 53 million could be up to a twentieth of the exchange's own work. In the two steps that were
looked at function by function, most of the change was code that the compiler had inlined differently. It was not measured on a real fleet.

Each of the 29 new tests was run with a bug put into the code that it covers, and all 29 failed.

**The first form of this check could not be trusted.** It reported that no digest differed for five steps in a row. But its two copies of the source shared one build
directory through a link, so both sides may have run the same program. That came out only because the copies took too little disk. Every step was then compared again with separate
builds, whose programs were shown to differ. As a control, two commits with a real change between them differed in all 500 digests. That control should have come first.
