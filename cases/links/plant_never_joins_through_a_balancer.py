"""A plant learns the other plants from any one that it reaches.

Three plants stand behind a balancer that gives each new connection to the next of them. A fourth has the balancer as its --peer, and could
dial each plant directly once it knew of them.

Right: it is ready within 30 s. With CONTROL=1 the balancer gives every connection to the same plant.
"""

import itertools
import os

import network
import nodes
import outcome
import twin


class Balancer(network.Relay):
    def __init__(self, targets: list[str]) -> None:
        self.turns = itertools.cycle(targets)
        super().__init__(targets[0])

    target = property(lambda self: next(self.turns), lambda self, _: None)


with twin.fleet() as fleet:
    old = nodes.mesh(fleet, 3)
    balancer = Balancer([plant.address for plant in (old[:1] if os.environ.get("CONTROL") == "1" else old)])
    new = fleet.enrol("plant").start(balancer, ready=False)
    if outcome.within(30, lambda: new.status()["ready"]):
        outcome.verdict(True, "the new plant has joined")
    outcome.verdict(
        False, f"not ready after 30 s and {len(balancer.dials)} connections: {new.status()['peers'][0]['problem']}"
    )
