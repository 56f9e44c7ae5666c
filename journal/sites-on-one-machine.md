# Sites on one machine

**Problem.** Relays, windows and keepers all depend on distance, and distance could be had only on a cluster. `tc netem` needs root
and a kernel module. Delays inside the node's transport would put test code on the product's path, and would skip the sockets
whose cost is a large part of what we measure.

**Choice.** Each plant advertises a port of the harness, which passes connections on with a delay and a rate. The hard part is to
know who is calling, since the delay depends on both ends. These options were weighed, and only the last was built.

| option | why not |
| --- | --- |
| A port for each pair of sites | Plants tell each other the addresses that they know, so an address meant for one site soon reaches the others. |
| A loopback source address for each node | The node would need a flag that only tests use. |
| Reading the caller's name from the handshake | TLS 1.3 encrypts certificates. |
| `/proc/net/tcp` | It lists every socket of the machine, once for each of thousands of connections. |
| One `sock_diag` question for the socket's inode, then a look through the nodes' open files | Chosen. The node that was last told to sync is searched first, and every socket that a search passes is remembered. |

The same mechanism gives the faults. A split holds bytes until it ends, as TCP's retransmissions would. A killed plant's
connections are held too, so that its peers must notice silence and are not handed a reset.

**Cost.** With 40 plants at 8 sites and 2,000 orders a second, the whole harness took 0.62 of a core, and the plants about 6. That
machine was badly overloaded by other work, so the run's delays mean nothing, but every answer was right. With 8 plants at 4 sites
the median hold took 168 ms in a development build, against 7 ms with 4 plants and no sites. The longest crossing is 105 ms.

Slow start and packet loss are left out, so this rig cannot show what cold connections cost.

## The generator's own cost

At 2,400 orders a second for one plant, the generator took 69 µs an order and the plant 378. Of the generator's samples 48% were in the
kernel: sending, receiving and sleeping. No function outside the kernel had over 5%, so the order path was left alone.

In a storm the generator took about 1 ms for each shift at each plant. Its largest symbols were JSON parsing, and it parsed a whole trail
to count one writer's lines. It now counts them with a substring search. The gain was not measured.

The generator used to keep at most 8,000 orders in flight and to repeat a 503 after 10 ms. A plant that refuses early would then have
been flooded, and refused orders would have kept fresh ones from being sent. Now only open connections are limited, and a refused
order waits outside that limit for as long as it was told to.

## Repeated runs

Making 105 million earlier entries took 165 s on two busy cores (215 s of processor time) and left 1.4 GB. Copying that folder and syncing
it took 5 s. So a run starts from a copy of a folder that was prepared and never played. The copy is made when the next run starts, and not
when `prepare` stops, because a host with plants is stopped by a signal and may not be given the time.
