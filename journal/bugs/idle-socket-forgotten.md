# A firewall forgot the idle socket of a link

A model found it, as the tester `plants`. Behind a firewall that drops idle connections, a plant's bulk socket died while its link looked
up. A saved failure reached no other plant.

**Cause.** Pings use only the urgent socket, and bytes on either socket counted as life for both.

**Fix.** Each socket between two plants carries an empty message after 2 s of rest, and the link ends if either brings nothing for 10 s
while it is being read. TCP's keepalive would not do, since a broker or a proxy answers it for a far end that is gone.

**Test.** `each_socket_between_plants_beats_and_has_its_own_deadline`.

**Cost.** One small TLS record every 2 s on each idle socket between plants. It is part of peer protocol 3.
