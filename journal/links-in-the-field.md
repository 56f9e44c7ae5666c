# Links in the field

The simulator's links were fast, its addresses never changed, and its clients read what they asked for. This entry is about what broke on
real processes once that was not so. All figures are from loopback, with the optimised development build, on a machine that was busy with other work.

## A storm of handshakes

A two-core plant has one thread for all its sockets. In a storm, 600 tablets make their TLS handshakes with it at once. The `handshakes` example in
`crates/node` does that to a running plant while it sends `/health` and orders, one after another. Ticks cross the same thread, so `/health` stands for them.
Each cell is the range, over five or ten runs, of the longest wait in a run.

| | `/health` | an order |
| --- | --- | --- |
| Handshakes on the network's thread | 65 to 254 ms | 90 to 294 ms |
| On that thread, one step at a time, with a yield before each | 31 to 49 ms | 32 to 123 ms |
| On a thread of their own, at niceness 5 | 39 to 50 ms | 45 to 53 ms |
| The same, with the table of open files grown at the start (kept) | 7 to 15 ms | 9 to 46 ms |
| The same, with a yield after every 8 accepts | 8 to 17 ms | 13 to 29 ms |
| No handshakes at all, with a simpler probe | 6 to 9 ms | |

I expected either of the first two changes to be the whole cure, and both left about 40 ms. Two different designs with the same remainder pointed
away from TLS. The kernel doubles a process's table of open files when it is full, and in a process with threads it then waits for a grace period.
From 64 to 1,024 files that happens four times, inside `accept`. A plant now duplicates one file to a high number before it starts any thread, and the remainder went.
I did not trace the kernel, so the explanation rests on that cure.

The thread and the yields were equally good here. I kept the thread, because yields give a handshake one step for each round of the network's thread,
and those rounds are longest just when tablets most need to get in. It also takes 140 ms of work off that thread: its processor time in a run fell from about 320 ms to
180 ms, of which the probes are about 100. The price is that 600 handshakes took about 470 ms in place of 410 on these busy cores.
The yield between accepts gained nothing that I could measure, so it is not kept. What is left is close to the machine's own noise, so I cannot show that it is below a few milliseconds.

## Slow links

Only whole messages counted as a sign of life. Counting bytes above TLS is not enough, because one record of 16 kB takes 4 s at 32 kbit/s, and a plant is out of reach
after one. So the socket is watched beneath TLS. The sender has the same trouble, since its pings wait behind its own data, so the receiver tells it that bytes are arriving.

I moved 200 kB at 4 kB a second. A tablet took 53 s each way, both before and after, and half that rate made no difference either. Between two plants it had
not arrived after 150 s and 842 kB, and now arrives in 105 s. That is still twice the floor. It looks as if a comparison finds the shift missing while it is on its way
unasked, so that it is sent again. Putting comparisons off while a message is arriving would cure that, but would also put off the repair of ticks on a congested
link in a storm, so I left it.

## Dead addresses, and a network that heals

A dial tried a name's addresses one after another, and a silent one used up all its time. The same silence follows a split: the kernel waits longer and longer before it
sends another SYN, and the node's own back-off came on top. Both have one cure, which is to start further attempts beside the first. Only the oldest attempt and the two newest are kept, so a
very long round trip still connects. A plant also backs off to at most 0.5 s where nobody answers. It keeps 2 s where a link came up and then failed, since that costs the other end an exchange.

| After 7 to 11 s away, until the link is back; five runs | before | after |
| --- | --- | --- |
| Connections were refused | 0.14 to 1.68 s | 0.01 to 0.36 s |
| Connections were ignored | 0.14 to 2.06 s | 0.01 to 0.39 s |

A split too short to end a link, under 5.5 s, still waits for TCP's own retransmission. I did not measure that.

## Addresses that change

A plant believed another's list only if its own address for that plant had already failed three times. Lists are sent when something changes, which is before
any such failure, so the news was dropped and never came again. When two plants swapped addresses, it was also dropped because the address was taken.

Version numbers on addresses would say which is newer, but they need a counter that survives a lost disk, or a clock. Taking turns between the addresses would save and
broadcast the list at each turn. So hearsay is kept apart, is dialled whenever the known address is in doubt, and is saved only when the plant has answered there.

## A full disk

A node that could not write fetched the same history at each offer: 5.5 and 10 copies in 30 s for a tablet and a plant. Asking the disk for its free room would miss quotas,
limits on file size and failing disks. So the wait is as long as the trouble has lasted, up to 30 s, which gave 0.4 and 1.0 copies. It is kept by the receiver and for each kind of download,
not for each link, or a plant would fetch one copy from each of the others.

## Plants that can only dial out

History already flowed through a plant that all could reach. But a start must hear from its keepers or from half of the plants, and a release needs half of them too. To take a hub's word for that
would let one plant with an old disk speak for all, so I did not. At first such a plant only said whom it could not reach, and why.

The site relays do not help, since they carry history and not what a plant says of itself. So a third plant, the *broker*, now joins two plants' sockets, and TLS runs from end to end.
I had expected that to need signalling in the exchange and a model in the simulator. It needs neither: a plant leaves four spare sockets at its brokers, and to the exchange a
dial just succeeds.

| when to use a broker | why not, or why |
| --- | --- |
| Whenever a dial fails | Each partial split would send whole links through a third plant, with no way back to the direct one |
| If no plant has ever dialled in | Plants behind one NAT dial each other, and would then not reach those behind another |
| **If a dial fails, and the broker cannot dial this plant either** | Chosen. Both ends must be such plants. In a fleet that can be dialled, it costs a plant up to three probes in ten minutes, and only while one of its dials fails |

The first version tried the brokers once in each dial. Behind a firewall that stays silent, a new plant's first try came before its sockets were in place, so it waited out the dial's
10 s and was ready after 11.3 s. It now tries each second. A broker knows plants by their addresses, as a dial does, so two plants cannot share one. Links through a broker are tested
with real processes on loopback, and not in the simulator or behind a real NAT.

## Clients that do nothing

250 clients that asked for a photo of 10 MiB and stopped reading held 2,488 MiB, and 8,200 silent connections shut out `/health` for as long as I waited. A short fixed timeout
would also cut off a person who is paging through a trail. So unsent answers have a budget, and a client that does nothing is dropped early only while that budget
or the connections run short. The same clients now hold 237 MiB, and `/health` is answered after 3 s.

I assumed that hyper's graceful shutdown closes any connection with no request in progress. It waits for one that has sent half of its first request line, which the test found.
