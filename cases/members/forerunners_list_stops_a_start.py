"""One dead plant of four does not stop a wiped plant that was once a replacement.

One of five plants is revoked and replaced, as the guide says. Later another is retired, and all lists of keepers follow.
One of the four dies, and the replacement loses its disk. Its forerunner's last list names the
retired plant and so has no keeper to spare.

Right: it starts (spec/assumptions.md, "A dead neighbour"). With CONTROL=1 the plant was never replaced.
"""

import time

import twin
from nodes import mesh, wipe
from outcome import verdict, within
from splits import CONTROL, fleet, hold

with fleet() as made:
    first, second, dead, closed, plant = plants = mesh(made, 5)
    for it in plants:
        twin.until(lambda it=it: it.order(hold("OTHER")) and len(it.status()["keepers"]) == 4, "four keepers")
    twin.converge(plants)
    succeeds = lambda *words: twin.cli(*words, "--data", first.data, check=False).returncode == 0
    if not CONTROL:
        time.sleep(3)
        plant.kill()
        name = plant.data.name
        twin.until(lambda: succeeds("revoke", made.root / "fleet", "--name", name), "revoked")
        made.nodes.append(plant := twin.Node(made.root / "replacement"))
        twin.cli("enrol", made.root / "fleet", "--role", "plant", "--name", name, "--data", plant.data)
        plant.start(first)
        twin.until(lambda: plant.status()["counts"], "the replacement counts")
    closed.kill()
    twin.until(lambda: succeeds("retire", closed.data.name), "retired")
    twin.until(lambda: plant.order(hold("OTHER")) and len(plant.status()["keepers"]) == 3, "three keepers")
    time.sleep(3)
    dead.kill()
    wipe(plant)
    plant.start(first, second, ready=False)
    is_ready = within(25, lambda: plant.status()["ready"])
    verdict(is_ready, f"one plant of four is dead, and the wiped one is {plant.status().get('waiting_for') or 'ready'}")
