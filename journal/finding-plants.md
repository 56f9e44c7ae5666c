# Finding plants through names, balancers and each other

**The problem.** Six scripts on real processes showed it. A plant whose own address came first under a name took the whole name for its own, founded a fleet, and released a part that three plants held.
A plant never joined through a balancer. A tablet stayed on a plant that was revoked or full. A revoked tablet dialled every second or two. The API's certificate lacked the machine's address, and a renewed one needed a restart.

**Names.** The transport still races a name's addresses, and now tells the exchange what they are before the dial ends. So a plant knows of the others by the time that it finds itself, and the simulator runs the same logic.
Each address is then a peer that a founding plant waits for. Without a further rule, `localhost` would stop every founding whose plants listen on IPv4 alone. So a name is split only if one family has two
addresses or it has led to the plant itself, and a family with no answer is overlooked once the other has one.

A balancer can lead to the plant itself without showing any other address. So an address is the plant's own only after 16 such answers in a row, unless it is the advertised one.
A balancer that always sends a plant to itself cannot be told from its own address.

**Balancers.** A link between plants has two sockets. One socket would have been the smaller change, but ticks would wait behind packs for as long as that link lived. Opening more until two reach one plant
costs one connection more than the balancer has plants, once.

**Tablets.** Three designs were weighed, and only the last was built.

| design | why not |
| --- | --- |
| Each address of a name is a standing link, as at a plant | One name for 40 plants would give 6,000 tablets 240,000 links. |
| Dial all known plants at once, and keep the first | It needs no distances. But a tablet out of range would have 40 dials open when its network returns, and 3,000 do that together. |
| Dial a few at a time, in the order of the plant's own round trips | A tablet that has roamed has another site's order until it next delivers. |

Two things failed in the simulator. I sent the list whenever its digest differed, and an empty sync then took 600 bytes against its bound of 500. A sync now asks for it only if it brings something, or the tablet has none.
And a tablet that had been offline stayed on a far plant. I took it that it had tried the near ones just before its network returned, and it now tries those once more after any has answered.
But the cause was that the far plant sent its own list, in which it was the nearest. A list from a plant that the tablet has fallen back on now leaves the order as it was.

In the script, a revoked tablet now dials once in 30 s, and its plant logs one line.

**Certificates.** To make a new certificate whenever the addresses change would break every client that trusts the old file, and IPv6 addresses change daily. So the file gains a second certificate with the same key, which
issues one for the address that a client has called. Its name constraints permit no real name. A client that sends a name, or calls an address in the first certificate, gets that one as before.
