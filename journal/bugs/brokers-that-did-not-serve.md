# A silent broker hid a live one, and a broker's neighbour could use none

A model found both, as the tester `plants`.

**A silent broker.** Brokers were called one after another, so one that had lost power used up the whole dial. For 10 s most receipts said `copies: 1`. Now each broker is called 250 ms after
the one before, and the address itself is dialled again meanwhile. A new link through a broker takes many round trips, so a plant whose brokered link has ended stays in reach for 3 s.

**A plant that its broker could dial.** It left no sockets there, and called only through brokers that had some. So it never met the plants behind NAT that could not dial it. Now it calls through
every broker once an address has failed for 4 s, and every 4 s after that. The wait lets the other plant dial it first, which is the usual case.

**Two plants that their broker could both dial,** as on a network with one hub. Neither left sockets, so they never met. I found this while fixing the last. After 10 s the broker now dials one for the other,
if both have asked it for help. I first meant to leave this, since it looks like a partial split, after which the link would stay with the broker. So it is done only for plants that have not met directly since they started.

**Test.** `cases/links/dead_broker_costs_copies.py`, `broker_at_the_same_site.py` and `plants_around_one_hub.py`.

**Cost.** Each plant makes up to three more handshakes in 4 s for each address that fails. A plant that is cut off from its brokered keepers says `copies: 1` 2.5 s later.
A plant that starts during a partial split may get links through a broker, which stay there until they end.
