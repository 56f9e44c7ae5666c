"""A full plant has no room for 3 MB of another plant's orders. That plant then holds a released part.

Right: the full plant does not list that part as released, and makes no table. With CONTROL=1 there are no such orders. It needs the right to mount.
"""

import json
import os

import _faults
import twin
from _faults import CONTROL
from entries import hold, release, revise
from mounts import small_disk
from nodes import start_all
from outcome import attempt, verdict, within

with _faults.fleet() as fleet, small_disk(fleet.root / "disk") as disk:
    plants = [fleet.enrol("plant"), fleet.enrol("plant"), _faults.enrol_on(fleet, disk, "plant")]
    start_all(plants, plants)
    other, full = plants[0], plants[2]
    other.order(revise("SN-1"), release("SN-1"))
    twin.converge(plants)
    _faults.fill(disk)
    for number in range(0 if CONTROL else 30):
        other.order(*(hold(f"X-{number}-{n}") | {"text": os.urandom(1000).hex()} for n in range(100)))
    other.order(hold("SN-1"))

    def lists_it() -> bool:
        answer = attempt(lambda: json.loads(full.call("GET", "parts?status=released")))
        return answer.get("parts") != [] and "may no longer be released" not in answer.get("detail", "")

    is_right = within(10, lambda: not lists_it())
    table = twin.cli("table", "findings", "--output", "-", "--data", full.data, check=False)
    is_right = is_right and (CONTROL or b"may no longer be released" in table.stderr)
    verdict(is_right, f"the full plant {'does not list' if is_right else 'lists'} the held part as released")
