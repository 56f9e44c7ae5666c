"""A tablet with a budget of 16 MiB and a disk of 48 MiB is offline for long, and records photos until its disk is full. It follows
no part. It then syncs, again and again, with a fleet of three plants, which all get everything.

Right: it lets go of what the plants have, and takes patches again within a minute.
With CONTROL=1 it stops recording at 28 MiB. It needs the right to mount.
"""

# run: last

import base64
import os
import shutil

from _disk import CONTROL
from _small import small_node

import twin
from nodes import mesh
from outcome import attempt, given, reply, verdict, within


def photo(part: str) -> list[twin.Json]:
    attachment = {"name": "a.jpg", "type": "image/jpeg", "base64": base64.b64encode(os.urandom(200_000)).decode()}
    return [{"kind": "note", "part": part, "text": "as found", "attachment": attachment}]


with twin.fleet() as fleet, small_node(fleet, "tablet", "48m") as tablet:
    plants = mesh(fleet, 3)
    tablet.start(options=["--disk-budget", "16MiB"])
    saved = 0
    while not (CONTROL and shutil.disk_usage(tablet.data).used > 28 << 20):
        if reply(lambda: tablet.record(photo(f"SN-{saved}"))) != "200":
            break
        saved += 1
    tablet.sync(plants[0])
    twin.converge(plants)
    given(plants[2].trail(f"SN-{saved - 1}"), "the plants lack the last photo")

    def has_room() -> bool:
        attempt(lambda: tablet.record(photo(f"NEXT-{os.urandom(4).hex()}")))
        attempt(lambda: tablet.sync(plants[0]))
        return tablet.status()["budget"]["used_bytes"] <= 16 << 20

    if not within(30, has_room, every=2):
        tablet.kill()
        tablet.start(options=["--disk-budget", "16MiB"])
    is_within = within(30, has_room, every=2)
    answers = {reply(lambda: tablet.record(photo(f"NEW-{n}"))) for n in range(20)}
    verdict(
        is_within and answers == {"200"},
        f"new patches get {max(answers)[:20]}, with {tablet.status()['budget']}",
    )
