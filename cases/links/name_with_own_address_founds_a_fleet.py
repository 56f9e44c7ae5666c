"""A plant finds the others from one --peer, and no plant releases over a hold that a majority has.

One name lists the addresses of all plants. Three of them run, and hold a part. A fourth is added with that name as its --peer, and its
own address comes first in the answer.

Right: within 30 s the new plant reads the part as held, and it does not release it. With CONTROL=1 its own address comes last.
"""

import os

import network
import nodes
import outcome
import twin

with twin.fleet() as fleet:
    zone, resolver = network.zone(fleet.root)
    *old, new = plants = [fleet.enrol("plant") for _ in range(4)]
    port, hosts = network.port(new.address), [f"127.0.0.{11 + n}" for n in range(4)]
    for plant, host in zip(plants, hosts, strict=True):
        plant.address = f"{host}:{port}"
    nodes.start_all(old, old)
    old[0].order(twin.plan("A"), {"kind": "hold", "part": "A", "ref": "H-1", "text": "wrong alloy"})
    twin.converge(old)

    (zone / "plants.example").write_text(" ".join(hosts if os.environ.get("CONTROL") == "1" else hosts[::-1]))
    new.start(f"plants.example:{port}", env=resolver, ready=False)
    if outcome.within(30, lambda: nodes.status_of(new, "A") == "held"):
        outcome.verdict(True, "the new plant has joined, and reads the part as held")
    fault = f"after 30 s the new plant has {len(new.status()['peers'])} peers"
    if new.status()["ready"]:
        tablet = fleet.tablet()
        new.order(twin.plan("A"))
        tablet.record([twin.measure("A", "C1", "10.00")])
        tablet.sync(new)
        release = outcome.said(outcome.attempt(lambda: new.order({"kind": "release", "part": "A"})))
        fault += f" and is ready, and its release of a part that three plants hold is {release}"
    outcome.verdict(False, fault)
