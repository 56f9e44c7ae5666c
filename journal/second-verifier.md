# A second verifier, from the documents alone

An auditor who must trust one program has only moved the trust. `verifier/` tests whether spec/format.md, entries.md and
laws.md say enough to replace that program. It was written in Python with no Rust source opened. Where the pages fell
short, the answer came from running `twinlaw replay` on a file made to ask the question.

Its first run gave the published bytes for all 16 valid vectors and refused all 53 invalid ones. That proved less than it
seemed to: every finding below came later.

## Where the documents were not enough

| question | first guess | twinlaw | now |
| --- | --- | --- | --- |
| A failing step in a sibling "is judged there". If that is unchecked, is this receipt? | yes | no | laws.md says so |
| Are the "heads" that block a `changed` the true heads, or the parents as written? | true heads | as written | laws.md says so |
| May `named` list the receipt's own lane, as not written? | false receipt | ignored | laws.md says so |
| When is a sibling "needed"? | when its lane is read | the same | laws.md says so |
| Is the empty basis of an absent lane held? | yes | the same | laws.md says so |
| One component is not named and another is not held: false or unchecked? | the first that the walk meets | the same | laws.md gives the walk |
| Does a receipt's own submission bring a twin receipt? | yes, as written | no | format.md says so |
| May a Zstandard match reach past the window? | no, by RFC 8878 | yes | format.md says so; Python decodes in one pass |

The first made 45 of 600 random comparisons fail. The others were found by listing each guess and writing a file for it.

## What was wrong in twinlaw

1. **A reading depended on arrival.** Clones of a plant can give one submission two receipts. A basis that named the
   submission took in the one that came last, so six orders of the same runs gave three readings. Now it takes in all. The
   first proposal did the same for a run's parents, but a late twin would then change what old entries descend from, so a
   submission is no longer a valid parent.
2. **Replay looped and took all memory** on seeds 2209 and 2399 of `write_exports random`, which have twin receipts. Both
   still did so after the first fix. Going down from a receipt to the submission that it shares took the receipt in again.
   The vector `built-on-twin-receipts`, whose expected bytes are this verifier's, now holds the fix.
3. **A Zstandard window had no limit of the format's own**, and the library's differs on 32-bit machines. It is now 128 MiB.
4. The vector `gap-in-the-roots-chain` had a second fault, so a verifier with no check for gaps passed it. This showed only
   when the two programs' reasons were read side by side.
5. A false rejection's message printed ids as lists of decimal bytes.

One finding is about the law, and both programs agreed on it. Take a limit of 1, a value of 2, a `rework`, and then a `pass`
with no value. The verdict answered the rework and the old value counted as the measurement, so the part was released with
2 as its only value. An answer now needs a value where a plan has a limit.

## Signatures

On the 914 edge cases of C2SP CCTV, of which the documented rule accepts 43:

| library | accepts | wrong |
| --- | --- | --- |
| cryptography 51.0.1 (OpenSSL) | 208 | 165 |
| the same, with our own check for small order | 43 | 0 |
| PyNaCl 1.6.2 (libsodium) | 43 | 0 |

PyNaCl needs no arithmetic of ours, so it stayed. It is pinned, and the tests build a signature for each rule.

## Making the comparison able to fail

The statement's hash covers the rest of the file, so plain damage tests one rule. The tests therefore sign each changed
file again. The Python side also writes histories of its own for twinlaw to judge, since twinlaw's generator writes only
what twinlaw would.

To measure the comparison, 225 small faults were planted in `verifier/twinlaw_verifier/laws`, one at a time: a dropped
condition or call, a changed comparison, `min` for `max`. Each is counted under the first source that caught it.

| source | caught |
| --- | --- |
| the vectors | 123 |
| 100 histories by twinlaw | 54 |
| 100 histories by the verifier | 23 |
| 400 changed files | 1 |
| none | 24 |

Of the 24, 13 changed an `isinstance` test, mostly one that is there for the type checker. An earlier round had shown that
neither generator's 100 histories told whether the loser of an installation contest is written to, so stories now dwell on a
few kinds of step. Three of the other 11 rules got tests written by hand. The count was not taken again, and the format's
code was not measured this way.

## The long run

`pytest --release --seeds 3000`, before the fixes above:

| files | both accept, with equal bytes | both refuse | no answer from twinlaw |
| --- | --- | --- | --- |
| histories by twinlaw | 2,875 | 123 | 2 |
| histories by the verifier | 3,000 | 0 | 0 |
| those at other bases | 11,750 | 246 | 0 |
| damaged | 5,108 | 11,892 | 0 |

Equal means the reading, the trail and the number of receipts judged true. CI runs 60 seeds, and the verifier's checks took
43 s on two cores.

## Following laws 2

The verifier took up schema 2 and laws 2 in the same way, with no Rust source opened. This time the pages settled every byte. Its
first run gave the published readings and trails of all 35 valid vectors, and no random history has since shown a difference in a
reading, a trail or the judgement of a receipt. Each file is now read by both numbers of the laws.

What the pages left open was the remarks on standard error, which the tests now compare too.

| question | first guess | twinlaw |
| --- | --- | --- |
| Does the part "read worse" by laws 2 if only a deep read finds it on a cycle? | yes | no, but a component does |
| Is every component that reads worse named? | yes | only the worst of them |
| Which of two equally bad components is the worst? | the first by name | the same |
| Two revocations of one writer differ. Which holds? | a seal must be trusted by both | the same |
| Two pieces name one run with different writers. How many runs is that? | one | two, as in the reading's `pieces` |
| After a restore, an entry is in a trusted run and in an untrusted one. Is it counted as untrusted? | yes | only if the untrusted run is first in the file |

The last was a fault in twinlaw, since the count should not depend on the order of a file. It could only count too many. Three of 1,000
histories by twinlaw showed that the first guess was not twinlaw's, and a file made for the question showed the order. Neither program
now counts such an entry, and the pages say how the remarks are made.

| files | compared with | result |
| --- | --- | --- |
| 1,000 histories by twinlaw and 1,000 by the verifier, also at other bases and damaged | `twinlaw replay` | 6 differed, each in a remark of the last two rows above |
| 300 histories by the verifier, in schema 1 and version 1 | version 0.1.0 | all readings and trails are equal; 21 have the remark that laws 2 read the part worse |

### Whether the stories reach the new rules

Agreement says little about a rule that no story reaches. So 55 faults were planted, one at a time, nearly all in the rules of
laws 2, and each was run against the verifier's own stories.

| stories | caught in the first 60 | in 300 |
| --- | --- | --- |
| the old themes, with the new steps, times and samples added | 33 | 48 |
| with themes for tags, voids, and installs across a split | 40 | 49 |

With the first set it took 275 stories to tell whether the new rule for `untag` was there at all, and 161 for a cycle. The six faults
that the second set misses are each caught by a case in `test_laws_2.py`.

### Cost

The first verifier worked out a lane afresh for each step, and found what stands by two walks from every effect. Now each lane has one
cursor. It counts references to its entries, so a move to another basis costs only what differs, and each effect can be taken out as
well as put in. Receipts are judged along history, one branch at a time, and an order's steps in turn in all its lanes.

That left a part that is measured and released under each of many revisions: four times the history took 9.5 times the calls, since
every release looked at every measurement. `thinning.py` lets the least and the greatest of like values stand for the rest. This is
the only code in the verifier that is not a rule of the pages, and a fault in it could pass a false receipt, so it has a test against
the unthinned evidence. That test first compared only what a release asks, and missed 10 of 17 planted faults, because one open finding
hides all the others. It now compares what a later plan could ask too, and three cases were written for what it still missed.

These are CPU seconds on a busy machine, for the shapes in `test_growth.py`, which holds each to a count of calls.

| shape | before, 100 | before, 200 | now, 200 | now, 2,000 |
| --- | --- | --- | --- | --- |
| revisions, each measured | 0.36 | 2.25 | 0.17 | 1.31 |
| the same, each released | 1.19 | 5.33 | 0.21 | 2.24 |
| holds, all open at once | 0.35 | 0.51 | 0.14 | 1.72 |
| reworks, each answered | 0.15 | 0.51 | 0.14 | 1.72 |
| components, installed by one order | 0.24 | 0.56 | 0.46 | 5.27 |
| components, installed one by one | 0.30 | 0.76 | 0.34 | 6.73 |

A release still costs its lane's findings and samples, and the whole lane after a disposition, a void or a correction. So a part that
is reworked and released again thousands of times takes time that grows with the square.
