# A node's own certificate misses a forwarded address

**No fix is possible.** A model found it as tester, and `cases/clients/own_certificate_misses_a_forwarded_address.py` shows it.

A client calls 192.0.2.1, which forwards the connection to the node. In a second history it calls 192.0.2.2, which does the same. A client that calls an address sends no
server name, and the `Host` header comes only after it has accepted the certificate. So the node gets the same bytes on the same socket in both, and needs a different certificate in each.

| other way | why not |
| --- | --- |
| One certificate for all addresses | A certificate's addresses have no wildcards or ranges. |
| Refuse | The client already does. No wrong answer is given. |
| Take the address from `--advertise` | That is the peers' address, and the case has none. It would be a guess. |

Such a client calls the node by its name, or the node gets `--api-cert`.
