"""A fleet of three that cb3e7c20 founded is half upgraded, loses disks on both sides, and is rolled back.

Right: every plant releases after each step, and only the loss of two disks needs `found --force`.
"""

# needs: earlier releases

import contextlib
from collections.abc import Iterator

from _upgrade import FIFTH, Release, check, stop

import twin
from entries import hold, release, revise
from nodes import mesh, wipe
from outcome import attempt, said, within
from twin import Node


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        first, second, old = plants = mesh(fleet, 3)
    first.founds, upgraded = False, {first, second}

    def start(plant: Node) -> None:
        with contextlib.nullcontext() if plant in upgraded else earlier.running():
            plant.start(*(it for it in plants if it is not plant), ready=False)

    def is_sound(plant: Node) -> bool:
        status = attempt(plant.status)
        return bool(status.get("ready") and status["counts"] and not status.get("counting_problem"))

    def releases(step: str) -> Iterator[str]:
        within(30, lambda: all(map(is_sound, plants)))
        for plant in plants:
            part = f"{step} {plant.data.name}"
            if (answer := said(attempt(lambda: plant.order(revise(part), release(part))))) != "accepted":
                yield f"after {step}, a release at {plant.data.name} is {answer}"
            if (answer := said(attempt(lambda: plant.order(release("held"))))) == "accepted":
                yield f"after {step}, {plant.data.name} releases over a hold"

    first.order(revise("held"), hold("held"))
    for plant in upgraded:
        stop(plant)
        start(plant)
        yield from releases(f"the upgrade of {plant.data.name}")
    for plant in second, old:
        wipe(plant)
        start(plant)
        yield from releases(f"a wipe of {plant.data.name}")
    # The old program ends its own doubt once it has heard every plant, so only upgraded plants can be left without a seat.
    for plant in upgraded:
        wipe(plant)
    for plant in upgraded:
        start(plant)
    if within(10, lambda: is_sound(second)):
        yield "one plant of three gives a wiped plant its seat"
    first.found(force=True)
    yield from releases("found --force")
    while upgraded:
        stop(plant := upgraded.pop())
        start(plant)
        yield from releases(f"the rollback of {plant.data.name}")


check(scenario, "a mixed fleet goes on releasing, and rolls back", FIFTH)
