"""P9. A fleet that is upgraded one node at a time loses nothing, and releases nothing blind.

Five plants run an earlier release, and one of them is gone: retired, or revoked under aabd7c5. The other four are upgraded in turn. Between the steps,
each plant that is ready takes a hold, and an old tablet records. Its patches go by file, and again by a sync after its upgrade.
"""

# needs: earlier releases

import time
from collections.abc import Iterator

import _upgrade
from _upgrade import PREVIOUS, Release, count, keyed_order, stop, succeeds

import twin
from entries import hold, release, revise
from nodes import mesh, status_of
from outcome import reply, said, within


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        *plants, gone = mesh(fleet, 5)
        tablet = fleet.tablet()
        plants[0].order(revise("P"))
        twin.converge([*plants, gone])
        stop(gone)
        if earlier is PREVIOUS:
            twin.cli("retire", "--data", plants[0].data, gone.data.name)
        else:
            twin.cli("revoke", fleet.root / "fleet", "--name", gone.data.name, "--data", plants[0].data)
        time.sleep(2)
    held = []
    for step, upgraded in enumerate(plants):
        stop(upgraded)
        upgraded.start(*(other for other in plants if other is not upgraded), ready=False)
        time.sleep(5)
        for plant in plants:
            part = f"{plant.data.name}/{step}"
            if plant.status()["ready"] and said(keyed_order(plant, part, hold(part))) == "accepted":
                held.append(part)
        if step == 0:
            plants[-1].order(hold("P"))
        elif upgraded.status()["ready"] and said(keyed_order(upgraded, f"r-{step}", release("P"))) == "accepted":
            yield f"{upgraded.data.name} releases a part that three of four plants held"
        tablet.record([count("counted")])
        if reply(lambda: tablet.sync(upgraded)) == "200":
            yield "an old tablet syncs with a new plant"
    if not within(30, lambda: all(plant.status()["ready"] for plant in plants)):
        yield f"the plants wait: {[plant.status()['waiting_for'] for plant in plants]}"
    with earlier.running():
        twin.cli("send", "--data", tablet.data, "--output", fleet.root / "suffix")
    yield from succeeds("receive", "--data", plants[0].data, fleet.root / "suffix")
    tablet.record([count("counted")])
    stop(tablet)
    tablet.start().sync(plants[1])
    twin.converge(plants)
    for plant in plants:
        if missing := [part for part in ["P", *held] if status_of(plant, part) != "held"]:
            yield f"{plant.data.name} lacks the holds on {missing}"
        if (total := plant.reading("counted")["counters"]) != {"cycles": "5"}:
            yield f"{plant.data.name} counts {total}"
        if (counted := plant.status()["counted_plants"]) != sorted(it.data.name for it in plants):
            yield f"at {plant.data.name}, these plants count: {counted}"
    stop(plants[3])
    time.sleep(6)
    if (answer := said(keyed_order(plants[0], "last", revise("Q"), release("Q")))) != "accepted":
        yield f"with three of four plants, a release is {answer}"


_upgrade.check(scenario, "a fleet that is upgraded in turn comes to one history")
