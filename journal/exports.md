# What an export carries

An auditor has one file and the fleet's id, and trusts no plant. Runs already prove their writers. The questions were what
else the file must prove, and how much that may cost. [docs/auditing.md](../docs/auditing.md) is the result.

## Whole lanes, whatever the basis

The first design cut a lane at the basis, added the later entries that its proofs needed, and had the exporter sign its
real heads. An auditor would then see that *something* came later, and not what. The later thing is exactly the late failure
that matters, and "the later entries that proofs need" is a rule that a second verifier would have had to copy.

So a lane is always whole, and the basis only says where to read it. The rule for a verifier is one line: the heads of the
file's entries are the stated heads. A replay at an earlier basis can say what the part reads with the rest. The price is
that an operator cannot hand over an earlier state alone, which for an audit we count as a gain.

## Decrees and witnesses need proof too

Both exist only inside sealed packs, and an exporter could invent or drop either. There were two ways to carry them.

| | the whole sealed pack | the item with its Merkle path |
| --- | --- | --- |
| shows that nothing before it was left out | yes, through the chain | no |
| brings unrelated history | yes | no |

For decrees, absence is the point, and a root's packs hold nothing else. So the roots' chains go whole. A witness lies in a
plant's tick among other parts' orders, so it goes with its path, as a *sighting*.

A witness names the tip of a chain, and a run's proof names some earlier seal. Numbers do not link them, since chains fork.
So a sighting carries the seals in between. That ruled out witnesses of orders: plants witness each other about once a
minute, and a minute is thousands of ticks. A receipt has its plant's own signed time.

A witnessed run needs its own proof, even where vouching would do, and so about two signature checks. That is nothing for
an ordinary part and minutes for a million runs, so only 1,024 runs get one, open findings first.

## The statement signs the file's bytes

Without that, whoever passes the file on could drop a revocation or a witness, and the rest would still check. But a
hash over everything is a poor error message. So it is checked after the items, and a changed entry fails with its own
place and reason. For the same cause gaps are reported before vouching: a dropped run breaks the vouching of those below
it, which would blame a sound one.

## Which lanes

A component's install is judged on its assembly's lane, whose receipts name every other component. Following all names
would export the aircraft for one rivet. Leaving them out would give every installed part an unchecked receipt, and people
would learn to ignore the word. So components go at any depth, and other named lanes go one step, within 50,000 entries.

On the history of a small fleet run (3 plants, 40,750 patches, 1,860 orders), each of the 1,119 parts replayed to the
plant's own bytes, and none had an unchecked receipt of its own or a component's.

## Speed

`cargo run --release -p twinlaw-runtime --example export_speed -- FOLDER` builds the shapes. These are means of three runs
of `twinlaw replay`, the two builds in turn, on a 32-core AMD EPYC whose load average was 42 to 48 from other work:

| one part with | file | one thread | packs and receipts in parallel |
| --- | --- | --- | --- |
| 385 entries | 6 kB | 6 ms | 8 ms |
| a million patches, from 100 tablets | 7.9 MB | 0.78 s | 0.44 s |
| the same from 3,000 tablets | 8.6 MB | 0.93 s | 0.75 s |
| a million runs of one patch | 47 MB | 3.4 s | 1.9 s |
| 500,000 orders | 28 MB | 4.4 s | 2.8 s |

The target was 2 s for a million entries. Long runs meet it. The last shape misses it, and the one before missed it too
under a heavier load, at 2.6 s. Both pay for each run and not each entry: allocation, hash tables, and for orders a
second fold to judge each receipt. [cold-lanes.md](cold-lanes.md#long-lanes) goes on from here.

Replay was not the slow side at first. The first export of the 3,000-tablet part took 13.7 s. It looked up
each of 1,024 open findings by position, and a lookup in the middle of a run hashes every run of that height. One pass over
the entries took the export to 0.4 s.
