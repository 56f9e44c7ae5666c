# The plant judges what makes up for a struck value

## The problem

A void strikes an id, and by the laws any other entry with that sample makes up for it. So safety rested on no tablet ever saving a row
twice. Tablets cannot promise that: one that does not hold the part has nothing to compare the file with. A plain load at a second tablet
undid a void, and an escape read `released` again. That took no fault.

We had mended the tablet's comparison one case at a time. [Four more ways](bugs/changed-file-undoes-a-void.md) were open, and models
then found four that were not listed. A spare copy had passed for harmless, since plans have no sample counts. That guess was wrong,
because the spare copy outlives the void.

## Options

A model first tried the rule as a script beside real nodes, on 1,020 random histories of ten steps. The script knew which physical
measurement each entry stood for. Of those histories, 831 had a good part at some step.

| option | released on a struck value | released on a redated sheet | held a good part |
| --- | --- | --- | --- |
| The tablet's comparison alone | 350 | 18 | 0 |
| **[The rule](../spec/struck-values.md#the-rule)** | **0** | **2** | **269** |
| The rule, but it spares what the void's plant already had | 104 | 11 | 141 |
| It ignores withdrawals | 42 | 4 | 257 |
| `--again` counts at a tablet that lacks the strike | 33 | 2 | 202 |
| It ignores voids of a gauge | 25 | 2 | 269 |
| It ignores the load's option | 5 | 2 | 267 |
| A load's withdrawal ends a void by id | 1 | 2 | 269 |
| A sheet's date counts at a tablet that lacks the strike | 0 | 6 | 237 |
| A row's own time counts only at a tablet that holds the strike | 0 | 2 | 299 |

Each weaker clause let bad parts through, so the rule keeps them all. The price is one lift for a retest that came before the void, or
that has no time and came from a tablet that lacked the void. These histories have far more strikes than a shop has. Syncing and then
loading with `--again` was never held, in 965 tries.

Two other designs were set aside without being built. An entry with the whole file attached still cannot show whether an equal row is a
retest. A new law could merge some copies, but the last such law lost values, and a fleet could not roll back from it.

## How it is built

**The rule asks the laws.** The script had its own idea of "unmeasured", for one characteristic with no reworks. The product reads the
lane a second time, with the values in question left out, and compares the faults. So demanded fields, further values and reworks need no
code of their own. A state keeps where each load's rows begin, and which voids and corrections there were. The lane's runs are loaded only
for descent, and only if the part would be held with no value descending from anything.

**A hold's text is the record of a person's word.** A lift must clear those values against those strikes, and no others. A digest in the
`ref` would be shorter, but any later spare copy would change the digest and make an escape of a part that a person had vouched for.
So the text lists the ids, and the plant reads them back.

**Plants converge with no shared key.** Each plant's hold is an order of its own. A plant keeps the least open hold that names all that
is at stake, and lifts the rest. It never lifts a hold that names an entry which it lacks, or a plant that is still fetching the shift
would undo the hold. Each text has the hold's number in its lane. Without that, a hold that is owed again after a lift would be the
same order as before, and so would be lifted already.

**The catalogue finds the released parts.** The sweep of recalls skims the log, and would have had to fold each lane that a file
touches. The catalogue folds every changed lane anyway, so it marks the few that may be owed a step. The cost is that such a hold waits
while a plant is pressed by a shift change. A release and an export do not wait for the catalogue. A lane that is about to leave the
log is folded first, and a cold lane is fetched if it gets a value, a correction or an order that is more than holds.

**"Before the upgrade" is a place in the plant's log.** Nothing in history says when a fleet was upgraded, and dates would not do, since
an offline tablet delivers old loads late. A plant that starts with an empty disk has no such place. It holds every part that the rule
names, which is the safe side.

**An order that voids and releases is refused** if the release would then rest on a spare copy. The hold would have to come before the
order, the order would be rejected, its void would not take effect, and the hold would no longer be owed.

## What the random histories found

The test `struck_at_random` ports the script's histories to replicas. Its 18th seed broke the first version. A timed row that is also
loaded alone has two copies, and the lone one has no number. That copy stood for both, so it took the sample of another row. It passed
for that row's neighbour in the same load, and made up for its void. A row now belongs to a load only if the copy that stands for it has
the sample that it had there.

The test has 300 seeds. With the rule switched off, 115 of them let a bad part pass. In one run of 3,000 seeds, 1,100 were bad by the laws
alone. None of those passed, and no retest by the manual's routine was held.

## What it costs

The benchmark `replica struck` has 2,000 parts, each with 125 values from one file. A *retested* part also has a void and an `--again`.
We ran one optimised development build with the rule on and off, side by side, three times on a busy machine. These are microseconds for each part.

| work | rule off | rule on |
| --- | --- | --- |
| A release with no strike, median | 309, 251, 302 | 287, 232, 334 |
| The catalogue, with no strike | 138, 100, 137 | 129, 97, 141 |
| A release of a retested part, median | 525, 474, 323 | 684, 687, 449 |
| The catalogue, for a retested part | 345, 265, 257 | 385, 502, 427 |
| The sweep, for a retested part | 0 | 458, 475, 291 |

With no strike, the difference is below the noise. An earlier set of runs, made in turn beside other tests, gave 296 to 315 with the rule and 203 to 334 without.
The switch left on what a state keeps about loads, and the id that a load states, so those are in both columns. A retested part keeps its mark, so the sweep
looks at it again after each change and each start. This benchmark has no warming step, which a running plant adds to the release of a retested part.

## What a second model found

It played such histories on three real plants, with splits, releases and a plant of `cb3e7c20`. In about 250 of them, no plant released a bad part.
Seven runs were watched afterwards, and six stayed still. In one of a mixed fleet, the history changed 5 to 10 s after the last step. That was not traced, and did not recur with those seeds.

But only a release and an export looked for the hold that a part is owed. An offline tablet that loaded a voided row with `--replace` turned its own `escape` into a plain
`released`, in `read`, `why`, `diff`, `work` and `parts`, until its next sync. The check that marks a reading ahead of a recall now covers that hold too. A tablet cannot tell which parts
were released before the upgrade, so it marks those as well.

`archive export` passed every part that was owed the hold. It sought a change since the upgrade in the log, and its scratch store has all of its history below the floor. A node that
noted no upgrade now takes every part for changed. A plant had the same gap between dropping a lane and sweeping it, and now asks its catalogue.

An export at an earlier basis stays refused where the hold cannot be written. Letting it pass was considered, but the pages export at the present basis, and components are always read
at the exporter's heads. `export --as-held` is the way out.

A plant with an empty disk holds parts that the others only list. Sparing what it fetched at its start was considered. But the same history reaches it if a plant got a
reload after the upgrade and was lost before it wrote the hold, so that would leave a bad part released.

## What is left

A sheet that is given a new date, or an `--again` that is false, has the same bytes as a retest with the same result.
[Refusing those](limits-of-the-promises.md#loads-keys-and-clocks) would refuse every retest.
