# Streams of orders

## The problem

A client with 100,000 orders had to make 100,000 requests. To keep their turn it had to wait for each receipt, which is 10 to 40 ms at a site with keepers.
With many connections it was quicker, but then a lift could pass its hold, and the plant refused orders as overload. The aim was one call that takes them all
within 12 s on two cores, while other clients' holds stay within 1 s.

## Keeping the turn

A stream's client cannot hold a line back until it has seen an earlier answer. So the plant has to do that for it.

| option | outcome |
| --- | --- |
| The API submits a line only once the earlier lines on its parts have their answers. | Not built. It needs no change to the queue. But with the reference ranking the busiest part has 1.6% of the orders, and 1,600 receipts in a row take about 40 s. |
| All lines of a stream wait in one line, as if they named one more part. | Not built. It gives exactly the verdicts of sending them singly. But one release that waits for a shift would stop the stream, and with it any other client's hold on any part of the next 4,096 lines. |
| **Each part's turn, as the queue keeps it already, with two more rules** | Chosen |

The first rule is for refusals. If a hold gets a 503 and the release on the next line is accepted, sending both again does not mend that. So a line that is refused for
now leaves a mark on its parts, and later lines on them get the same code. We thought of letting holds pass such a mark, since a hold only makes a part safer. But then
"send it again" could end otherwise than sending it once. To stop the whole stream at the first 503 was simpler, but one part with a stuck suffix would then end every try at the same line.
A malformed line leaves no mark, since its parts are not known. A stream whose client has gone decides nothing more, not even its holds, for the same reason.

The second rule is for parts that an order reads and does not name. A file that releases an assembly's components and then the assembly is the most ordinary file there is.
With turns by name alone, the assembly is rejected whenever a component's release is a little late. So a tick looks at the lanes that a verdict has read. If the stream has an
earlier undecided line on one, the order goes back, and takes a turn on that lane too. The lane of recalls counts for every release.

**A mistake:** the mark was first put on all the parts on which an order took a turn, and taken off only those that it named. A refusal from outside a tick then left a later line
waiting for ever. Reading the code found that, and no run had.

## Giving way

A stream keeps up to 4,096 orders in the queue, because a release waits for a round trip to a majority, and 4,096 in 210 ms is still 19,000 a second.
As ordinary orders they would have counted as overload, so the plant would have refused other clients and slowed the shifts. They go last instead, and are never refused as `busy`.
One that another client's order waits for becomes an ordinary order, at any remove.

## Clients that cannot read while they send

`ureq`, Python's `http.client` and most proxies send a whole body before they read. A server that answers as it reads, with bounded memory, deadlocks with them.
So a body that declares at most 16 MiB is received whole first, and both of our clients send batches. That costs one idle round trip in each batch. Any other body is read as its answers are taken.
If none is taken for 30 s, the plant discards the rest of the body and says why.

## Speed

`benchmark/orders.py` has the shapes. The machine had a load average of 60 to 110 from other builds, and these builds had no link-time optimisation.
The same build took 16.2 and 20.9 s in two runs, so only runs that were made together can be compared.

| change | gain by itself, on 100,000 mixed orders |
| --- | --- |
| The first build. Two jobs load lanes beside the ticks, 64 orders at a time. | 16.2 s, with 23.6 s of processor time |
| The core is woken once for 256 orders, a tick waits to be filled while jobs are loading, and the queue's entries are boxed. | 12.4 s, with 19.7 s. The core's thread went from 27% of the profile to 11%. |
| [Known plans, and no inquiry on early lanes](orders-with-less-waste.md) | In a slower hour, 19.4 s became 16.8, and 29.6 s of processor time became 26.7. |

Loading beside the tick had [lost before](order-queue.md), when HTTP filled the second core. A stream has no HTTP to speak of, and loading is half of its time.

These are from that slower hour, with the last build. Another client sent a hold every 20 ms, and timed it until a mate showed it.

| shape | orders | seconds | µs of processor time an order | the longest hold, ms |
| --- | --- | --- | --- | --- |
| The reference mix | 100,000 | 16.8 | 267 | 96 |
| Holds, each on another old part | 100,000 | 10.5 | 172 | 117 |
| Four steps on an old part | 20,000 | 5.2 | 403 | 176 |
| Plans of 400 characteristics | 5,000 | 4.1 | 742 | 47 |
| Assemblies of three levels | 22,200 | 7.8 | 474 | 220 |
| Installs into one assembly | 20,000 | 4.8 | 317 | 103 |
| Holds, lifts and releases of one part | 21,001 | 2.0 | 112 | 51 |

**No run of the mix met 12 s on this machine, and none was made on a quiet one.** At a lone plant that shared its two cores with the client, 100,000 holds on new parts took 7.2 s with
`twinlaw order`, 7.0 s with `curl -T -`, and 8.9 s from Python. Sending them again took 15 s, since each repeat reads its part on another thread, one after another.

## The roofline

The goal of 4 s is 80 µs an order on two cores. Of the mix's profile, loading lanes is 43%, ticks are 28%, the network's thread 12% and the core 11%.
The ticks are one thread, so they alone need about 5 s on the loaded machine. An old part's first visit expands one to three frames of 32 KiB, to take a few hundred bytes from each, and folds five orders.
So the goal needs lanes that are not loaded from the log, and ticks that judge on two cores. Neither was tried.
