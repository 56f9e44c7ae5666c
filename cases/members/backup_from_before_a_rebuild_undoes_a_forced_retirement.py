"""Every plant is restored, one from a backup that is older than a rebuild.

A fleet of five was rebuilt from two of its plants, and has got two new ones. The old list is the longer, and three of its plants
are gone.

Right: the plants release after one `found --force`.
With CONTROL=1 all backups are from after the rebuild.
"""

# run: last

import shutil
import time

import twin
from nodes import mesh, wipe
from outcome import verdict, within
from splits import CONTROL, empty_plan, fleet, release, send


def are_whole(plants: list[twin.Node]) -> bool:
    return all((it := plant.status())["ready"] and it["counts"] and not it["out_of_touch_with"] for plant in plants)


with fleet() as made:
    five, tablet = mesh(made, 5), made.tablet()
    plants, gone = five[:2], [plant.data.name for plant in five[2:]]
    for plant in five:
        send(plant, empty_plan("SN-1"))
    twin.converge(five)
    twin.cli("backup", "--data", plants[1].data, "--output", made.root / "old")
    tablet.call("PUT", "worklist", b'{"all": true}')
    tablet.sync(plants[0])
    for plant in five:
        wipe(plant)
    tablet.sync(plants[0].start(options=["--start-alone"]))
    time.sleep(2)
    twin.cli("retire", "--data", plants[0].data, "--force", *gone)
    plants[1].start(plants[0])
    plants += [made.enrol("plant").start(plants[0]) for _ in range(2)]
    twin.until(lambda: are_whole(plants), "the fleet is rebuilt")
    time.sleep(2)
    for plant in plants:
        twin.cli("backup", "--data", plant.data, "--output", f"{plant.data}.backup")
    for plant in plants:
        plant.kill()
        shutil.rmtree(plant.data)
        is_old = plant is plants[1] and not CONTROL
        twin.cli("restore", made.root / "old" if is_old else f"{plant.data}.backup", "--data", plant.data)
    for plant in plants:
        plant.start(*(it for it in plants if it is not plant), ready=False)
    twin.until(plants[0].status, "the plant answers")
    plants[0].found(force=True)
    within(20, lambda: are_whole(plants))
    answer = send(plants[0], release("SN-1"))
    verdict(answer.get("verdict") == "accepted", f"after `found --force`, the release: {answer}")
