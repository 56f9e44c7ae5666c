"""An image that may help no release still makes the majority for a plain `retire`, and its side then releases over a hold.

Five plants are split three and two, and the three answer a hold with three copies. An image of one of the three is started
beside the two. The other two of the three have died, and are retired there, with no `--force`.

Right: `retire` is refused, or the release is withheld. With CONTROL=1 the image is not started.
"""

# expect: limit
# run: last

import contextlib
import shutil
import subprocess
import time

import twin
from mounts import mounted
from outcome import said, verdict, withheld, within
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send

with fleet() as made, contextlib.ExitStack() as stack:
    net, disk, copy = Net(made), made.root / "disk.img", made.root / "copy.img"
    subprocess.run(["mkfs.ext4", "-q", "-I", "256", disk, "300M"], check=True, capture_output=True)
    plants = [net.enrol() for _ in range(5)]
    east, _, original, *holders = plants
    with mounted(made.root / "disk", "ext4", "loop", disk) as folder:
        original.data = shutil.move(original.data, folder / original.data.name)
        for plant in plants:
            net.start(plant, east)
        twin.until(lambda: all(it.status()["counts"] for it in plants), "five plants count")
        original.order(empty_plan("SN-1"))
        twin.until(lambda: all(len(it.status()["keepers"]) == 4 for it in plants), "four keepers each")
        twin.converge(plants)
        original.kill()
        subprocess.run(["sync", "--file-system", folder], check=True)
    subprocess.run(["cp", "--sparse=always", disk, copy], check=True)
    stack.enter_context(mounted(made.root / "disk", "ext4", "loop", disk))
    folder = stack.enter_context(mounted(made.root / "copy", "ext4", "loop", copy))
    made.nodes.append(image := net.add(twin.Node(folder / original.data.name)))
    net.start(original, east)
    twin.until(lambda: all(len(it.status()["keepers"]) == 4 for it in plants), "four keepers again")
    twin.until(lambda: said(send(holders[0], hold("OTHER"), min_copies=5)) == "accepted", "five copies")
    time.sleep(2)

    net.split(original, *holders)
    twin.until(lambda: said(send(holders[0], hold("SN-1"), min_copies=3)) == "accepted", "a hold with three copies")
    for holder in holders:
        holder.kill()
    if not CONTROL:
        net.start(image, east, ready=False)
    time.sleep(6)
    retired = twin.cli("retire", "--data", east.data, *(it.data.name for it in holders), check=False)
    within(15, lambda: not east.status()["out_of_touch_with"])
    answer = send(east, release("SN-1"))
    verdict(
        withheld(answer),
        f"3 of 5 plants have a hold, `retire` gave {retired.returncode}, and the release was {said(answer)}",
    )
