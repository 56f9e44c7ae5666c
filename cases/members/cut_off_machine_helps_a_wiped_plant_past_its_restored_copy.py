"""A plant's old machine makes no majority again, even once a plant that knew of its restored copy has been wiped.

Two of four plants are cut off. One of those is taken for dead, and is restored from a backup beside the other two. That copy
catches up, and the three answer a hold with three copies. One of the three is then wiped, and reaches only the two that were cut off.

Right: the restored plant waits to count, or the release is withheld. With CONTROL=1 the plant is only restarted.
"""

import time

import twin
from nodes import status_of, wipe
from outcome import given, said, verdict, withheld, within
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send


def is_sound(plant: twin.Node) -> bool:
    status = plant.status()
    return (
        status["ready"] and status["counts"] and not status.get("counting_problem") and not status["out_of_touch_with"]
    )


with fleet() as made:
    net = Net(made)
    first, second, old, mate = plants = net.plants("", "", "", "")
    first.order(empty_plan("SN-1"))
    twin.converge(plants)
    twin.cli("backup", "--data", old.data, "--output", made.root / "backup")
    net.split(old, mate)
    time.sleep(8)
    twin.cli("restore", made.root / "backup", "--data", made.root / "restored")
    made.nodes.append(restored := net.add(twin.Node(made.root / "restored")))
    net.start(restored, first, second, ready=False)
    if not within(30, lambda: is_sound(restored)):
        why = restored.status().get("counting_problem") or restored.status()["waiting_for"]
        given(bool(why), "the restored plant does not catch up, and gives no reason")
        verdict(True, f"the restored plant does not count: {why}")
    given(within(15, lambda: said(send(first, hold("SN-1"), min_copies=3)) == "accepted"), "no hold with three copies")
    time.sleep(6)

    if CONTROL:
        second.kill()
    else:
        wipe(second)
    net.split(second, old, mate)
    net.start(second, first, old, mate, ready=False)
    within(20, lambda: is_sound(second))
    given(all(status_of(it, "SN-1") == "held" for it in (first, restored)), "the hold is gone")
    answer = send(mate, release("SN-1"))
    verdict(withheld(answer), f"3 of the 4 plants that count took a hold, and the release was {said(answer)}")
