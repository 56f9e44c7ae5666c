"""A plant that was started alone counts only once every plant that counts has saved that (P9).

Three plants of seven are cut off. Two new plants would wait beside the other four, so they are started alone. If they counted, a
hold there would be on five plants of nine even after a snapshot had put one of the four back, and moved it to the other side.

Right: the new plants take orders, do not count, and name the plants that they wait for. They count once the split has ended.
"""

# run: last

import time

import splits
from _restarts import Wires
from entries import revise
from outcome import verdict, within

with splits.fleet() as fleet:
    wires = Wires(fleet)
    plants = wires.plants(7)
    wires.split(*plants[4:])
    new = [wires.start(wires.add(fleet.enrol("plant")), plants[0], options=["--start-alone"]) for _ in range(2)]
    for plant in new:
        plant.order(revise("OTHER"))
    time.sleep(6)
    awaited = sorted(plant.data.name for plant in plants[4:])
    for status in (plant.status() for plant in new):
        if status["counts"] or status["joining_awaits"] != awaited:
            verdict(False, f"in a split, counts is {status['counts']}, and it awaits {status['joining_awaits']}")
    wires.split()
    verdict(
        within(20, lambda: all(len(it.status()["counted_plants"]) == 9 for it in plants + new)), "nine plants count"
    )
