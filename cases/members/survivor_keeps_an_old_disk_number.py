"""A plant that ends its doubt alone keeps an outdated disk number, so no plant can ever join it.

One of three plants has had a new disk before. It is restored while a second is dead. The third dies too, and both are
retired with `--force`, as the status says. A new plant then joins the survivor.

Right: the newcomer counts and releases. With CONTROL=1 the survivor has had no new disk before.
"""

import shutil
import time

import twin
from nodes import mesh, wipe
from outcome import said, verdict, within
from splits import CONTROL, empty_plan, fleet, release, send


def is_sound(plant: twin.Node) -> bool:
    status = plant.status()
    return status["ready"] and status["counts"] and not status.get("counting_problem")


with fleet() as made:
    plant, second, third = plants = mesh(made, 3)
    plant.order(empty_plan("SN-1"))
    twin.converge(plants)
    twin.cli("backup", "--data", plant.data, "--output", made.root / "backup")
    if not CONTROL:
        wipe(plant)
        plant.start(second, third)
        twin.until(lambda: is_sound(plant), "the wiped plant has caught up")
    time.sleep(2)
    second.kill()
    plant.kill()
    shutil.rmtree(plant.data)
    twin.cli("restore", made.root / "backup", "--data", plant.data)
    plant.start(third, ready=False)
    twin.until(lambda: third.data.name in str(plant.status()["peers"]), "the two plants meet")
    time.sleep(2)
    third.kill()
    for dead in third, second:
        twin.cli("retire", "--force", "--data", plant.data, dead.data.name)
    twin.until(lambda: is_sound(plant), "the survivor counts", 30)
    new = made.enrol("plant").start(plant, ready=False)
    releases = lambda: is_sound(new) and said(send(new, release("SN-1"))) == "accepted"
    if not (is_right := within(10, releases, every=1)):
        for it, other in (plant, new), (new, plant):
            it.kill()
            it.start(other, ready=False)
        is_right = within(10, releases, every=1)
    fields = "ready", "counts", "counting_problem", "waiting_for", "joining_awaits"
    print([{name: it.status().get(name) for name in fields} for it in (plant, new)])
    verdict(is_right, f"both plants run, and the newcomer's join awaits {new.status()['joining_awaits']}")
