# Costs in the laws that grew faster than the work

Each of these took about a hundred times as long for ten times the work, or could not be done at all. Times are from a machine that
was busy with other work, so only large ratios mean anything.

## Judging an assembly's receipts again

Receipts are checked lane by lane, so an assembly's components ask for its state at bases that come in no order. One state was kept for
each plant, and going back meant folding from the start.

Keeping whole states all along the lane was rejected on paper: each would own a copy of the measurements. But an install never looks at
a patch, and a state of orders alone is persistent. So a step now says what it needs, and such states are kept every eight runs. For ten
times the components, `verify` took 134 times the processor time and now takes 12 times. `replay` went from 72 to 8, and `restore` from
73 to 11. It also made 20,000 holds by 40 plants 13 times cheaper to check, since the plants now share their states.

Keeping them always cost a lane that is read in order: 100,000 holds took 2.2 s instead of 1.5 s. They are now kept only once a basis
has gone back.

## Many revisions

A revision weighed every measurement of each changed characteristic again. Now the values are sorted when a line first changes, and only
those that a limit passes over are weighed. On a part with a million measurements, the median revision went from 30 ms to 0.26 ms. With
2,000 revisions, each measured and released, `verify` went from 4.25 s to 0.35 s. With 200 it takes 0.04 s.

That first version left one shape, a line that is dropped and brought back, which did not finish 10,000 rounds in 100 s. A measurement that
its own limits or a named plan judges cannot become unjudged, so the index also lists the few that depend on the plans in force. The shape
now takes 40 µs a round at both sizes. A revision that changes a line's unit away from the measurements' still weighs them all, and fails them all.

## A chain of installs

Each install read, and its receipt named, every part above its assembly. A chain of 10,000 named 50 million lanes. Laws 2 search down from
the part and up from the assembly in turns, and stop when either side runs out. The chain now takes a second and about 130 MiB. Stopping only for
a part with no components would have left a chain of sub-assemblies as slow as before. Orders that still read over a million lanes are refused.

## Releasing a large assembly

The receipt names every component at every depth, which for 150,000 is past the 8 MiB that a run could have. Naming only a hash of them would
have left the receipt uncheckable, so a run of schema 2 may have 32 MiB. The first try passed at one plant, and a tablet then refused the run,
because the form that lanes travel in had its own copy of the old limit.

Checking that receipt kept every component's lane, and took a plant to 2.2 GiB. Short lanes are now let go at once, and the same plant stayed
under 0.9 GiB through a `verify` and an export. The plant that judges the release still holds all the components at once: 1.7 GiB and about ten seconds.

## A read that is one order old

It folded the lane from the start: 503 ms for a million measurements, each time. A long lane now keeps a second state that trails its readers,
and such reads take 1.7 ms. The first still pays a fold. A plant therefore also keeps its last eight states of a long lane that somebody reads,
until the next patch. With 100,000 measurements, that took the first read from 120 ms to 1 ms. With a million, the first read still took 494 ms.

The cause showed when the orders were timed too: each hold on that part took 380 to 460 ms. The lane had under 32 runs, so the cache counted it
as short, and it was larger than the whole share of the short lanes. It was dropped after every use, and took all the other short lanes with
it. A lane is now short only if it is also small.

A later check on a real plant, with 500,000 measurements and two orders before each read, gave 289, 21, 1.8 and 1.2 ms. So the first such read can still pay a fold.

## What laws 2 cost an ordinary part

Instructions for one operation on a part with 125 measurements, counted by cachegrind:

| | version 0.1.0 | laws 2 at first | now |
| --- | --- | --- | --- |
| cold fold and status | 125,000 | 133,000 | 119,000 |
| cold fold and reading | 2,439,000 | 2,803,000 | 2,574,000 |
| warm reading, which is 30% longer | 1,215,000 | 1,536,000 | 1,348,000 |
| a hold or lift; a release; an install | 94,000; 124,000; 201,000 | 94,000; 123,000; 206,000 | 94,000; 125,000; 207,000 |

The middle column already has a faster JSON writer. The last adds writing a measurement's fields in order, and one multiplication to compare
decimals of different scales.

## One part in many assemblies

A part that is installed, released with its assembly and removed, in 10,000 assemblies one after another, did not finish being checked in 280 s. Each
assembly's release needs the part's patches at another basis, and lanes come up in no order. A state with patches can only go forwards.

| option | why not, or why |
| --- | --- |
| Keep such states along the lane | Each owns a copy of the measurements, so time and memory stay quadratic. Not built |
| Remember the part's status after each of its runs | A basis with several heads is the end of no run. Not built |
| **Check those releases last, in the order of their times** | Chosen. One plant's bases only grow, so the part is folded once for each plant. A clock that was set back costs one more fold, and no verdict depends on the order |

A round now takes 163 µs to check at 1,000 rounds, and 185 µs at 10,000. With a real plant's folder, `twinlaw verify` took 0.28 s and 2.7 s. `verify` also dropped all its
lanes once it had loaded 128 MiB, so a lane larger than that would have been loaded again for each assembly. What one receipt needs no longer counts towards that bound.
I found that by reading, and did not time it.

## Shapes that had not been tried

`cargo run --release -p twinlaw-laws --example laws_growth` now times eighteen shapes at 1,000 and 10,000 rounds. Of the seven new ones, one grew faster than the work: correcting
the same measurement again and again, with a release after each. A round took 104 µs and then 961 µs. Each correction had every earlier one judged again, though only an order can
change what those mean. It now takes 15 and 21 µs. In all the others, the cost of a round at most about doubles.
