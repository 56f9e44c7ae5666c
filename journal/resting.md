# An idle node rests

## The problem

Every node with a link or a `--peer` ran all of its sweeps every 50 ms, and a plant looked at each other plant every 40 ms to choose its keepers. Each look costs in proportion to the fleet.
Links also chattered: an echo counted as use of its link, so a ping followed it, and each of a plant's 78 sockets had a beat on a timer of its own.

## The design

A node *rests* once it has had only heartbeats for 2 s and waits for nothing. It then sleeps until its next comparison, dial or fallback, and for a second at most. Anything else ends the rest.

| option | outcome |
| --- | --- |
| One table with every part's deadline | Not built. Many sweeps poll for a state and not for a time, so each would need its own list of events, and one missed event is a hang. A forgotten wait now costs a second. |
| Resting, with the three deadlines that begin new work | Built, in `exchange/src/wiring/sweeps.rs`. It saves nothing on a busy plant, or on one that gets a tick every 2 s. |
| Fewer rounds of being in touch | Not tried. They are probably most of the messages that are left. |

Three things had counted on frequent sweeps. A gap of a second meant that the process had been paused. A broken link's plant stayed in reach for 500 ms from the last look. And the fallback made one dial in each sweep.

## What it gained

40 plants ran at one site on four cores of a machine with a load average of 100 to 130, with the generator suspended. The builds took turns, three times, for 8 s each. These are of the median plant.
Resting, the echo and the beats went in together, and the later build has a few minutes of other changes.

| | before | after |
| --- | --- | --- |
| Processor time, ms a second | 35, 34, 26 | 22, 18, 17 |
| Sleeps a second | 295, 293, 277 | 197, 172, 185 |
| Packets a second, as a mean over all plants | 176, 175, 174 | 140, 126, 125 |

**The aim of 10 ms was missed.** A plant on so starved a machine often finds a ping unanswered, and so it may rest less than it would elsewhere. That was not measured.
An idle tablet's state machine wakes about once a second, and for each ping or failed dial. The node's poll for damage adds one more, so the aim of one in all was missed too.

**A wrong reading:** a `twinlaw fleet` with no orders is not idle. The generator goes on asking for readings, which were a third of such a plant's time.

## Where a busy plant's time goes

No change was made for these, and they are here for the next attempt. Four plants shared four cores and 6,000 orders a second on 200,000 parts, before commits left the lock. This is one profile of one plant.

| work | share |
| --- | --- |
| Loading the lanes of its own orders | 19%, of which reading and expanding frames 6, and folding 6 |
| Importing other plants' ticks | 17%, of which abridging 2, probing the index 2 and signatures 2 |
| Its own ticks | 16%, of which judging 5, committing 4, sealing 2.3 and checking its own pack 1.7 |
| The state machine | 16% |
| HTTP | 13%, of which parsing orders 3 |
| Peers' sockets | 7% |

**Wrong guess:** that the round trip of an order through its own pack was worth removing. Checking the own pack and parsing each run as it is made are under 3% together.
Huge pages for the heap again made no difference: 1,358 ms a second against 1,385, for two fleets of three side by side.

In an overloaded fleet of 40, peers' sockets were 13 to 15% and the state machine 30 to 39%. Of the whole, looking at the plants for keepers took 4 to 7%, and being in touch 2 to 4%.
So fewer messages and commits should gain more than a cheaper order would.
