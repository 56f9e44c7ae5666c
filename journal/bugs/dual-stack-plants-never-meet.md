# Plants that met over IPv6 knew each other by addresses where none listened

A model found it, as the tester `review`. Four plants listened on `0.0.0.0` and reached a fifth over IPv6. It was their broker without anyone knowing, and when it died they were all cut off.

**Cause.** A peer joins such a plant's port to the address that the link came from.

**Fix.** On a link over IPv6, such a plant states the IPv4 address of the link's own interface, to its peer and to a broker. Listening on IPv6 as well would have opened a port that the operator had
not asked for. A listener on `[::]` now takes IPv4 whatever the machine's default is.

**Test.** `cases/links/dual_stack_plants_never_meet.py`. Nothing tests the listener on a machine with the other default.

**Cost.** Two such plants behind NAT that have the same private IPv4 address now need different ports, or `--advertise`.
