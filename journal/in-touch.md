# Being in touch: how a plant knows that it lacks no old hold

**Problem.** A plant that had been paused or cut off released parts that the fleet had long had on hold. No disk was lost, so keepers did not help.
A release must be judged against every order that a majority held 5 s before, with no wall clock, and with no round trip of its own.
[spec/protocol.md](../spec/protocol.md#being-in-touch) has the rule.

## What an echo carries

These were weighed on paper, for 200 plants that each ask 112 others every 1.5 s. Only the last was built.

| an echo has | bytes | why not |
| --- | --- | --- |
| Nothing: ticks come before it on the link | 10 | Ticks travel through relays, and a plant that is heard may have a dead writer's tick that it never pushes. |
| Only the answering plant's own tip | 50 | It must ask all plants, says nothing of a dead writer, and misses the branch of a plant that was restored. |
| The history hash | 40 | Two busy plants never have the same hash. |
| Every plant's tip in full | 14,000 | That is 1 MB a second into each plant. |
| The tips that changed since the last echo | the same | In a busy fleet they all do. |
| Every plant's seal number | 600 | After a restore, two branches have the same numbers. |
| **The numbers, and one sum of those seals' ids** | under 650, by a test | Chosen: about 50 kB a second. The asker remembers the last 1,024 ids of each chain, so it needs no disk. If the sums differ it asks for full tips. |

Forks were first named in full in every echo. A fork stays for good, and 3 of 2,000 seeds then failed the check that an idle fleet says next to nothing.
The question now carries a sum of the asker's own forks, and equal ones are left out.

## When the clock is read

The core decides to start a tick, and the tick runs later on another thread. A pause can fall between the two. So the tick gets the deadline and a way
to read the clock, and reads it once it holds the commit lock. Reading it again before the write would add nothing that a client could see, since a pause can
as well fall after the write. It would also make a release that takes seconds to judge fail for ever.

The test is in the tick for a second reason: a retry of a release that already has a receipt must get that receipt, in touch or not.

## Who counts

History cannot say, since it also has the ticks of sites that only exchange files. Neither could the list of addresses, which forgets a plant when another takes its address.
So there is a roster, which merges like a set. Retiring could have been a decree of the root, but that needs the root's key, which is kept offline, and a new kind of item in the format. It is
a counter in the roster instead: odd is retired, the higher one wins, and any plant that is linked to a retired one raises it again.

## Counting a tick that is not admitted

A tick that waits for a tablet's shift counts as held, or one slow shift would stop every release in the fleet. But such a tick may wait only in memory, and be dropped after 30 s.
The plant remembers which ones it has relied on, and forgets all that it has heard if one goes.

An echo also names the last tick of each chain that its sender has only shelved. Seed 2019198, one of 96,000, showed what that can cost. Two plants had shelved ticks whose runs were all in
the log already, and such ticks are copied to nobody, so the third plant was out of touch for good. They are now left out.

## Every way to hold an order

An echo used to name only the last shelved tick of each chain, and only if it went on from the log with no gap. In seed 4082442 one plant of the majority had the tick
behind a gap, and a release missed it. Reading the code for that kind showed five more ways to miss an order:

- It is on the other branch of a fork on the shelf.
- Its writer has no tick in the echoing plant's log.
- It is in a file of several ticks, which waits as a whole.
- It is in a loose lane, which a tablet gave without its pack.
- The asker has a later tick of that chain stranded or adopted, which counted for all before it.

The fear had been that naming such things leaves a plant out of touch for good, as in seed 2019198. That cannot happen if an echo names exactly what is copied to every
plant once it is stuck, and asks for no more than that. So an echo names *spans*: the ticks of one chain between two seals, whatever comes before them. A file or a loose
lane is named by its id, for as long as the log lacks one of its orders. The index alone tells that, and a cursor keeps the cost at one look-up for each echo.

| option | why not |
| --- | --- |
| Name every shelved tick | A keeper may have thousands after a split. They lie in two or three spans. |
| Name only what is stuck | A tick from a plant in reach is stuck only after 20 s, and the promise is 5 s. |
| Name every loose lane | Lanes stay until the next survey, and there is none in a flood, so releases would wait for no reason. |

A loose lane can leave the shelf before it is copied, so an echo that names it is never satisfied. Echoes of one link are therefore no longer looked at strictly in turn.
The price is that a plant with a tick behind a gap cannot be heard until that tick has been copied or has come by itself. Any other half of the fleet will do meanwhile.

## Judged against, or built on

A rerun of fault run 25001 broke `blind` five times at one plant, on a starved machine. That plant had been behind for 25 s. Four of the five releases were rejected and one was
accepted, and none of their receipts built on orders that most plants had shown. The plant had held many ticks unadmitted, and an order used to go ahead whenever such ticks would not change its verdict.
Simulator seeds 5068950 and 5145533, at 070532d, did the same with ticks that waited in memory. Both pass there once the checker is shown those ticks.

So no verdict was shown to be wrong. But nobody can see that from the history, where such a release looks like one that was made without the order.

| option | why, or why not |
| --- | --- |
| Leave it, and loosen the checker | An auditor could never check P9. |
| A release waits for every unadmitted order on its parts | A harmless order whose cause is lost would stop that part for good. |
| It waits for those that are not stuck | A plant that is 20 s behind takes ticks for stuck which everyone else has admitted. |
| **It waits for those that an echo says another plant has admitted** | Chosen. Their causes exist, so the wait ends. The mark lapses after 5 s, in case that plant dies with the only copy. |

The simulator now demands the same as the fault runs. With that change, seed 25001 held three times of three.

## Two more that reading found

A tick was given the time until which the plant was in touch. If the plant dropped a waiting tick while that job was queued, the job judged without it and still thought itself in touch.
The job now has a lease that the core can withdraw, and looks at it again after judging.

A wiped plant counted itself, and was counted by others, as soon as it was established. With seven plants it could get there by hearing three, none of which was in the majority that it had been part of
a second before. It now waits until 5 s after its start in just that case. Holding back only its echoes would have let it take other orders sooner, but a restart within those 5 s would have forgotten the doubt.
