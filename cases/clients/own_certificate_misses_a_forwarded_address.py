"""A client calls a node at an address that is forwarded to it, as by a container's port or a balancer.

The node's own certificate is for its socket's address, so the client that trusts `api-cert.pem` cannot connect.
Right: it can. With CONTROL=1 the client calls the node's own port.
"""

# expect: fail

import http.client
import socket
import ssl

import twin
from network import Relay, port
from outcome import verdict
from splits import CONTROL

CALLED = "127.0.0.2"

with twin.fleet() as fleet:
    plant = fleet.enrol("plant")
    local, plant.api = plant.api, f"0.0.0.0:{port(plant.api)}"
    plant.launch()
    plant.api = local
    twin.until(lambda: plant.status()["ready"], "the plant starts")
    forwarder = Relay(local)
    first, forwarder.listener = forwarder.listener, socket.create_server((CALLED, port(forwarder.address)))
    # The relay turns to its new listener after one connection to the first.
    socket.create_connection(first.getsockname()).close()
    trust = ssl.create_default_context(cafile=plant.data / "api-cert.pem")
    try:
        http.client.HTTPSConnection(CALLED, port(local if CONTROL else forwarder.address), context=trust).connect()
    except ssl.SSLCertVerificationError as error:
        verdict(False, error.verify_message)
    verdict(True, "the certificate covers the address")
