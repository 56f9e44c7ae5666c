# Ticks and shifts are relayed by site

## The problem

At `aabd7c5` each plant sent each tick to every other, and each shift was announced to all and fetched by each. That is work in the
square of the fleet. With 200 plants, catch-up took 96 s and the largest plant sent 400 to 600 Mbit/s. With 40, a shift reached a
plant 210 ms away only after a wait of 150 ms and three crossings: the announcement, the want and the data.

## The options

| option | for | against |
| --- | --- | --- |
| Flat, as at `aabd7c5` | No plant depends on another | 39 packets for each tick, and 39 copies of each shift over long links |
| Sites named in the configuration | No guessing | One more thing for an operator to get wrong, and a move is silent |
| **Sites found from round trips, with a hub for each** | One crossing of each long link | A hub is a place where ticks can be lost |

The flat way is the released build, and [performance.md](../docs/performance.md) compares the two. We kept no switch between them,
since they share no code. [pull-or-push.md](pull-or-push.md) had measured a push tree before and left it. What changed our mind is
that a tree can carry *word* of a shift in a flood and the shift itself at other times, so one mechanism serves both.

- Ticks go up to the site's hub, across to the other hubs, and down. All that is due to one neighbour goes in one message.
- Keepers are still asked directly, so a receipt never waits for a relay.
- A shift is routed: its first plant shares out the targets, so each site gets it once and no hub carries every shift.
- A plant with far more orders than most says so, and is made neither a hub nor a relay.

## What went wrong on separate machines

All of it had passed the simulator and runs on one machine. Each figure is one run of 40 two-core plants at eight sites, stopped
after about a minute, so its answers were not checked. Clocks were up to 90 ms apart in these runs.

| found | cause | change |
| --- | --- | --- |
| Catch-up p99 of 15 s at the reference rates, in waves of 18 s | When a site chose another hub, the ticks on their way through the old one were lost. Every later tick waited for them. | A plant sends a new neighbour its last 2.5 s again, and parcels are numbered so that copies are dropped |
| A plant that had fallen behind stayed behind | It dropped relayed ticks while it fetched a backlog, so it had a new gap each time it finished | They wait unchecked in an inbox |
| Ticks built on shifts that had not spread | After a change of hub, a neighbour's word that its branch had a shift was taken for the whole site's | The word says how far it reaches: a branch, a site or the fleet |
| Ticks queued for 2 to 3 s in the network when a storm began | Hundreds of shifts were pushed before anything showed a flood | Pushing stops at eight waiting fetches, and a link has only as many shifts on it as its round trip needs |
| A keeper deferred its hub's ticks | The hub's own tick overtook the relayed ones that it built on | The hub sends those first |

With the first two changes and [a wait that follows the fleet](tempo.md), catch-up p99 fell from 15 s to 2.9 s. They went in together.
The rest of the way is in [the-first-seconds.md](the-first-seconds.md).

## Wrong guesses

- We expected repair by comparison to cover a hub's change at the cost of a moment. It does repair it, but a plant that waits for one tick
  defers thousands meanwhile, and that looks like a backlog.
- We expected relaying to make a foreign tick nearly free. It removes the packets. The signature, the index and the log remain, about
  130 µs on these machines, so fewer and fuller ticks mattered more than the tree did.

## A backlog crosses to a site once

After a split, every plant used to stream the whole backlog from some plant on the other side. Now only the hub does. Each other plant keeps comparing with one
mate and streams what that has so far. If that brings nothing for a few seconds, it goes direct. In the simulator, less than one and a half copies then cross to a site of four.

Ten plants were split off for 120 s at the reference rates. Each row is one run, stopped unchecked once the fleet had converged.

| build | machines | converged after |
| --- | --- | --- |
| Each plant for itself, at `70a9266` | first set | 48 s |
| Following a mate, with cheaper ticks | first set | 37 s |
| And a far link's tips are not scanned again while it waits. That had taken up to a fifth of a core. | first set | about 35 s |
| And a backlog's own shifts no longer look like a flood, which had kept later shifts out of the stream | first set | 35 s |
| The same build, with each plant for itself | second set | 41 s |

So it saves four fifths of the bytes on long links, and is not slower. **It is not much faster either, which we had expected.** Every plant must still check
about 100,000 ticks and 600 shifts while it serves its own orders, and a hub did that at about 3,000 ticks and 25 shifts a second with both cores full.
Following moves the work of serving from one plant to another, and does not remove it. For the same reason we left the window of a stream at 4 MiB.
