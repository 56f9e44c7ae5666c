"""A tablet goes on to another plant when the first cannot serve it.

One name lists the addresses of four plants, and is a tablet's --peer. The first of them is revoked and still runs. Then the name lists
the other three, and the first of those has a full disk. Each time a tablet has one value to deliver.

Right: each value reaches a plant within 30 s. With CONTROL=1 the tablet is given the same addresses, each as a --peer of its own.
"""

import os
import time

import network
import nodes
import outcome
import twin

with twin.fleet() as fleet:
    zone, resolver = network.zone(fleet.root)
    plants = [fleet.enrol("plant") for _ in range(4)]
    port, faults = network.port(plants[0].address), []
    for number, plant in enumerate(plants):
        plant.address = f"127.0.0.{11 + number}:{port}"
    nodes.start_all(plants, plants)

    def deliver(listed: list[twin.Node], trouble: str) -> None:
        (zone / "plants.example").write_text(" ".join(plant.address.partition(":")[0] for plant in listed))
        tablet = fleet.tablet()
        tablet.record([twin.measure(tablet.data.name, "C1", "10.00")])
        tablet.kill()
        tablet.start(*(listed if os.environ.get("CONTROL") == "1" else [f"plants.example:{port}"]), env=resolver)
        if not outcome.within(30, lambda: plants[3].trail(tablet.data.name)):
            code = twin.cli("sync", "--data", tablet.data, check=False).returncode
            faults.append(
                f"with a first plant that is {trouble}, nothing is delivered in 30 s, and sync exits with {code}"
            )

    twin.cli("revoke", fleet.root / "fleet", "--name", plants[0].data.name, "--data", plants[1].data)
    time.sleep(2)
    deliver(plants, "revoked")
    nodes.room(plants[1], 1)
    deliver(plants[1:], "full")
    outcome.finish(faults, "both values reached a sound plant")
