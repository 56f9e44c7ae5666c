"""Two founders are restored to when they were the whole fleet, and name only each other as `--peer`.

Right: a release is withheld. With CONTROL=1 the backups are from after the fleet grew.
"""

import shutil
import time

import twin
from outcome import said, verdict, withheld, within
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send

with fleet() as made:
    net = Net(made)
    west = net.plants("west", "west")
    west[0].order(empty_plan("SN-1"))
    back_up = lambda: [twin.cli("backup", "--data", it.data, "--output", f"{it.data}.backup") for it in west]
    if not CONTROL:
        back_up()
    east = [net.start(net.enrol(), *west, site="east") for _ in range(3)]
    twin.until(lambda: all(it.status()["counts"] for it in east), "five plants count")
    if CONTROL:
        back_up()
    east[0].order(hold("SN-1"))
    twin.converge(west + east)
    time.sleep(6)
    net.split(*west)
    for plant in west:
        plant.kill()
        shutil.rmtree(plant.data)
        twin.cli("restore", f"{plant.data}.backup", "--data", plant.data)
    for plant in west:
        net.start(plant, *west, site="west", ready=False)
    within(15, lambda: all(it.status()["ready"] for it in west))
    answer = send(west[0], release("SN-1"))
    verdict(withheld(answer), f"three of the five plants that count have a hold, and the release was {said(answer)}")
