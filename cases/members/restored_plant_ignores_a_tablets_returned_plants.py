"""A restored plant does not release alone on the word of a tablet that names two more plants, which its backup has as retired.

Two plants of three are away for a while and are retired. The third is backed up. The two return and count, a hold gets
three copies, and a tablet delivers a value. The third is restored while its line is down, and that tablet syncs.

Right: the release is withheld. With CONTROL=1 the tablet does not sync after the restore.
"""

import shutil

import twin
from outcome import said, verdict, withheld
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send

with fleet() as made:
    net, backup = Net(made), made.root / "backup"
    plant, *others = plants = net.plants("", "", "")
    plant.order(empty_plan("SN-1"))
    for other in others:
        other.kill()
    twin.cli("retire", "--force", "--data", plant.data, *(it.data.name for it in others))
    twin.cli("backup", "--data", plant.data, "--output", backup)
    for other in others:
        net.start(other, plant, ready=False)
    is_whole = lambda status: status["ready"] and status["counts"] and len(status["counted_plants"]) == 3
    twin.until(lambda: all(is_whole(it.status()) for it in plants), "three plants count")
    twin.until(lambda: said(send(others[0], hold("SN-1"), min_copies=3)) == "accepted", "a hold with three copies")
    tablet = made.tablet()
    tablet.record([twin.measure("SN-2", "C1", "10.0")])
    tablet.sync(plant)

    plant.kill()
    net.split(plant)
    shutil.rmtree(plant.data)
    twin.cli("restore", backup, "--data", plant.data)
    net.start(plant)
    if not CONTROL:
        tablet.sync(plant)
    answer = send(plant, release("SN-1"))
    verdict(withheld(answer), f"2 of the 3 plants that count have a hold, and the release was {said(answer)}")
