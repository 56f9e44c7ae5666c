# A silent broker hid a live one, and a broker's neighbour could use none

A model found both, as the tester `plants`.

**A silent broker.** Brokers were called one after another, so one that had lost power used up the whole dial. For 10 s most receipts said `copies: 1`. Now each broker is called 250 ms after
the one before, and the address itself is dialled again meanwhile. A new link through a broker takes many round trips, so a plant whose brokered link has ended stays in reach for 3 s.

**A plant that its broker could dial.** It left no sockets there, and called only through brokers that had some. So it never met the plants behind NAT that could not dial it. Now it calls through
every broker once an address has failed for 4 s, and every 4 s after that. The wait lets the other plant dial it first, which is the usual case.

Two plants that cannot dial each other, but which their broker can both dial, are still not joined. They look the same as a partial split, and whole links would then stay with a third plant
after it had healed.

**Test.** `cases/plants/dead_broker_costs_copies.py` and `cases/plants/broker_at_the_same_site.py`.

**Cost.** Each plant makes up to three more handshakes in 4 s for each address that fails. A plant that is cut off from its brokered keepers says `copies: 1` 2.5 s later.
