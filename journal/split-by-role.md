# Splitting the runtime by role

## The problem

The product is two runtimes, but the code was one crate of 36,000 lines. Its `Replica` was plant and tablet at once, with 337 methods in 79
files, and its `Core` had 199. A tablet's `Core` carried an empty queue of orders, and a plant's replica an empty cache of briefs. Each
method that suited only one role began by testing the role, and did something of its own at the other: an error, a default or nothing.
Nothing stopped work on a plant's speed from taking a tablet's lock, and fixes in this crate kept causing new bugs.

## What was built

| crate | holds |
| --- | --- |
| `replica` | Commits, reads, listings, exports, and the trait `Overlay` |
| `ordered` | `Plant` and `PlantCore`: ticks, keepers, eras, recalls' sweeps and dry runs |
| `merge` | `Tablet` and `TabletCore`: the journal, loads, the work list and the budget |
| `runtime` | `enum Core`, the exchange's host, the threads and the folders |

The calls between the two halves go both ways. A tablet's `record` reads lanes, and a read must see the tablet's journal. So the one hard
choice was how shared code gets back to a role.

| option | what became of it |
| --- | --- |
| `Tablet` owns a `Replica`, which has a weak pointer back | Not built. Each read would count a shared pointer up and down, and a reader could not borrow the journal's lock from a pointer that it had only just upgraded. |
| `Replica<R>`, generic over the role | Not built. Another crate cannot add methods to `Replica<Tablet>`, so each would need a trait, and all shared code would compile twice. |
| `Tablet<'a>`, a pair of references | Not built. Every struct that keeps a tablet would gain a second lifetime. |
| **The replica owns its role's state as a `dyn Overlay`, and `Tablet` is a transparent wrapper of `Replica`** | Chosen. `ref-cast` turns `&Replica` into `&Tablet` with no unsafe code here. Method bodies did not change, since a wrapper dereferences to its replica. Reaching a role's state costs one virtual call and a comparison. |

A tablet needs far more of the seam than a plant does. A plant supplies folded lanes and hears of commits. A tablet also decides which parts may be
shown, and has the journal. Those calls are a second trait, `Offline`, so that a plant implements none of them and no default can hide a missing one.

## The check

The simulator prints every message, job and fault of a seed. A job's name in that trace has its module's path, so those paths were taken
out before comparing. The first comparison forgot that, and all 40 seeds differed.

The trees just before and after the split then gave the same traces for 200 plain seeds, and for 59 of 60 seeds of the themes `eras`, `budgets`, `members` and `disks`.
Seed 0 of `eras` differs in two lines. It flips a random bit at a node in a run that has restored plants, and hits another file. A plant's backup has
one file fewer now, which is the likely reason. Every message of that seed is the same.

The traces missed one thing that a scripted test found: the simulator may tell a plant to follow everything, which had been allowed and now panicked.
The speed of imports and ticks was not compared by itself.

| type | methods before | methods after |
| --- | --- | --- |
| `Replica` | 337 | 199 |
| `Plant`, `Tablet` | | 59, 96 |
| `Core` | 199 | 29 |
| `PlantCore`, `TabletCore` | | 158, 11 |

## What did change

- A plant's backup no longer gets the file `work-list-joined`, which only a tablet reads.
- A call that is for the other role is refused where the role is chosen, in `runtime` or `node`, with the same sentence as before.
- A program that embeds `twinlaw-runtime` calls `open_replica` in place of `Replica::open`, and reaches a role's methods through `Roles`.

## Wrong guesses

- The design put `read/`, `replica/` and `export/` in the shared crate whole. Three files there were a tablet's or a plant's alone (loose heads, earlier lives
  and recent parts), and `undone` needs an order. They went to the roles.
- I put the search for what a lane is owed into `ordered`. An export at a tablet then turned out to need it, so it went back to `replica`, and only the orders that write
  those steps stayed.
- The design expected two people to move the methods by hand. Most of that work was a rename. The compiler's errors then said which items had to become
  public, and a script applied them. So the split could be made beside the fixes of the same crate, and take each in as it landed.
