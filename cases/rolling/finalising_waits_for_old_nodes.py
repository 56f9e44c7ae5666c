"""Finalising is refused, with names, while a plant is old or silent, or an old tablet has called any plant within seven days.

The root key is offline, and the plants' clocks are moved on by days. Afterwards a plant with the old program is refused.
"""

# needs: earlier releases
# run: rolling

import json
from collections.abc import Iterator

from _rolling import OLD, finalise, restart

# isort: split
import _upgrade
from _upgrade import Release, count, stop, succeeds, told

import twin
from clocks import Clock
from nodes import mesh
from outcome import within
from twin import Fleet, Json, Node

DAY_S = 86_400


def tablets_at(plant: Node, *options: object) -> dict[str, Json]:
    listed = json.loads(twin.cli("status", "--data", plant.data, "--tablets", "--json", *options).stdout)
    return {tablet["name"]: tablet for tablet in listed["tablets"]}


def refuses(ended: str, why: str, named: Node) -> Iterator[str]:
    if not ended.startswith("exit 1") or f"{why}: {named.data.name}" not in ended:
        yield f"where it should say `{why}: {named.data.name}`, finalising gives {ended}"


def scenario(fleet: Fleet, _: Release) -> Iterator[str]:
    with OLD.running():
        plants = first, second, third = mesh(fleet, 3)
        old, upgraded, unused = fleet.tablet(), fleet.tablet(), fleet.enrol("tablet")
        old.record([count("P")])
        old.sync(first)
    if "before 0.3.0" not in (ended := finalise(fleet, first)) or not ended.startswith("exit 1"):
        yield f"at an old plant, finalising gives {ended}"
    restart(first, *plants)
    restart(second, *plants)
    yield from refuses(finalise(fleet, first, "--despite-old-tablets", "--force"), "before 0.3.0", third)
    restart(third, *plants)
    stop(second)
    yield from refuses(finalise(fleet, first, "--despite-old-tablets"), "have not answered", second)
    restart(second, *plants)
    twin.converge(plants)
    # It called only before the plants kept any contacts.
    yield from refuses(finalise(fleet, first), "under seven days", old)

    upgraded.sync(second)
    old.sync(third)
    restart(upgraded).sync(first)
    clock = Clock(fleet.root, "plants")
    for plant in plants:
        stop(plant)
        plant.start(*(other for other in plants if other is not plant), env=clock.env)
    twin.until(lambda: all(it["build"] == "new" for it in json.loads(first.call("GET", "builds"))["plants"]), "links")
    listed = tablets_at(second, "--fleet", fleet.root / "fleet")
    shown = [(name, it["build"], it["version"], it["plant"]) for name, it in listed.items()]
    if shown != [
        (unused.data.name, "unknown", None, None),
        (old.data.name, "old", None, third.data.name),
        (upgraded.data.name, "new", first.status()["version"], first.data.name),
    ]:
        yield f"after a restart of every plant, the tablets are {shown}"
    clock.set(6 * DAY_S)
    yield from refuses(finalise(fleet, first), "with a release before 0.3.0", old)

    # Either tablet may have called the third plant while that was rolled back, and no other plant saw that.
    clock.set(8 * DAY_S)
    stop(*plants)
    with OLD.running():
        stop(third.start(ready=False, env=clock.env))
    for plant in plants:
        plant.start(*(other for other in plants if other is not plant), ready=False, env=clock.env)
    twin.until(lambda: all(it["build"] == "new" for it in json.loads(first.call("GET", "builds"))["plants"]), "links")
    yield from refuses(ended := finalise(fleet, first), "under seven days", old)
    if upgraded.data.name not in ended:
        yield f"a tablet passes for upgraded by a call from before a plant's rollback: {ended}"

    builds, decree = fleet.root / "builds.json", fleet.root / "decree"
    offline = ["schema", fleet.root / "fleet", 6, "--output", decree]
    if "--builds" not in (ended := told(twin.cli(*offline, check=False))) or decree.exists():
        yield f"with no word of the plants, an offline root gives {ended}"
    for days, words in [(14, "under seven days"), (16, "")]:
        clock.set(days * DAY_S)
        twin.cli("builds", "--data", first.data, "--output", builds)
        if "within a day" not in (ended := told(twin.cli(*offline, "--builds", builds, check=False))):
            yield f"with a file from another week, an offline root gives {ended}"
        ended = told(twin.cli(*offline, "--builds", builds, check=False, env=clock.env))
        if words:
            yield from refuses(ended, words, old)
        elif not ended.startswith("exit 0"):
            yield f"eight days after a rollback, an offline root gives {ended}"
    if any(plant.status()["finalised"] for plant in plants):
        yield "a plant is finalised before it has received the decree"

    # The third plant is rolled back after the root has sealed its decree.
    restart(third, *plants, is_old=True)
    yield from succeeds("receive", "--data", first.data, decree)
    reason = f"upgrade {third.data.name}"
    if not within(20, lambda: reason in json.dumps(third.status()["peers"]) and reason in json.dumps(second.status())):
        yield f"an old plant is not told to upgrade: {third.status()['peers']}"
    restart(third, *plants)
    twin.converge(plants)
    if not all(plant.status()["finalised"] for plant in plants) or "exit 0" not in finalise(fleet, third):
        yield "the fleet is not finalised"


_upgrade.check(scenario, "each obstacle is named, and an offline root then finalises the fleet", OLD)
