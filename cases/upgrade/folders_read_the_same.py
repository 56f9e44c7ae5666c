"""The folders of a fleet open whole after an upgrade, and read the same under their release's laws.

Four plants and three tablets run an earlier release. One tablet is level, one follows everything, and one is killed with
unsent patches and photos, sealed and not. They are upgraded as the guide says, and the fleet goes on.
"""

# needs: earlier releases

import json
from collections.abc import Iterator

import _upgrade
from _upgrade import PARTS, Release, count, differences, keyed_call, keyed_order, readings, stop, succeeds, troubles

import twin
from entries import has_photo, hold, photo, release
from nodes import mesh, start_all
from outcome import within


def until_synced(read: dict[str, object]) -> dict[str, object]:
    """An earlier tablet's folder does not say whether a plant has served it, so its released component counts as not held."""
    deep = read["deep reading of assembly"]
    assert isinstance(deep, dict) and deep["parts"]["good"]["status"] == deep["status"] == "released"
    return read | {"deep reading of assembly": deep | {"parts": deep["parts"] | {"good": None}, "status": "in-work"}}


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        plants = mesh(fleet, 4)
        tablets = level, whole, away = [fleet.tablet() for _ in range(3)]
        pictures = [_upgrade.make_history(plants, level)]
        receipt = keyed_order(plants[1], "hold-1", hold("tagged"))
        first = keyed_call(level, "call-1", [count("tagged")])
        level.sync(plants[1])
        twin.converge(plants)
        twin.cli("follow", "--data", whole.data, "--all")
        whole.sync(plants[0])
        away.follow(*PARTS)
        away.sync(plants[0])
        (sealed, one), (unsealed, other) = photo("good", 300_000), photo("good", 5_000)
        second = keyed_call(away, "call-2", [count("tagged", 10), sealed])
        away.call("POST", "send", b"{}")
        third = keyed_call(away, "call-3", [count("tagged", 100), unsealed])
        pictures += [one, other]
        twin.converge(plants)
        before = {node: (readings(node, PARTS), node.status()) for node in fleet.nodes}
    away.kill()
    plants[3].kill()
    stop(*plants[:3], level, whole)
    for node in fleet.nodes:
        yield from succeeds("verify", "--data", node.data)
    for tablet in tablets:
        tablet.start()
    start_all(plants, plants)
    for node, (read, status) in before.items():
        expected = until_synced(read) if node in tablets and earlier.laws < 5 else read
        yield from differences(node.data.name, expected, readings(node, PARTS, laws=str(earlier.laws)))
        yield from troubles(node)
        now = node.status()
        for name in ("entries", "history_hash"):
            if now[name] != status[name]:
                yield f"{name} of {node.data.name} was {status[name]}, and is {now[name]}"
    if (unsent := away.status()["unsent"]) != 6:
        yield f"four patches and two photos count as {unsent} unsent"

    for tablet, key, patches, answer in [
        (level, "call-1", [count("tagged")], first),
        (away, "call-2", [count("tagged", 10), sealed], second),
        (away, "call-3", [count("tagged", 100), unsealed], third),
    ]:
        if (again := keyed_call(tablet, key, patches)).get("ids") != answer["ids"]:
            yield f"{key} is answered with {again}"
    for plant in plants:
        if (again := keyed_order(plant, "hold-1", hold("tagged"))).get("bases") != receipt["bases"]:
            yield f"the repeated order gets {again}"
    for tablet in tablets:
        tablet.record([count("tagged", 1000)])
        tablet.sync(plants[2])
        if json.loads(tablet.reading_bytes("assembly", deep="true"))["status"] != "released":
            yield f"{tablet.data.name} does not show the assembly as released after a sync"
        if not within(10, lambda: not tablet.status()["unsent"]):
            yield f"{tablet.data.name} has {tablet.status()['unsent']} unsent after a sync"
    twin.converge(plants)
    for plant in plants:
        if (total := plant.reading("tagged")["counters"]) != {"cycles": "3114"}:
            yield f"{plant.data.name} counts {total}"
        if not within(10, lambda: all(has_photo(plant, picture) for picture in pictures)):
            yield f"{plant.data.name} lacks a photo"
    for part in ("reworked", "voided"):
        if (answer := plants[0].order(release(part)))["verdict"] != "accepted":
            yield f"the release of {part} gets {answer}"
    for node in fleet.nodes:
        yield from succeeds("verify", "--data", node.data)
        yield from troubles(node)


_upgrade.check(scenario, "each release's folders read the same, and its fleet goes on", *_upgrade.EVERY)
