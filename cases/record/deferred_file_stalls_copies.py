"""A suffix that lacks a cause is copied to every plant, and a failure in it stops the release at every plant.

protocol.md gives `stuck_ms` (1 s) and `stuck_look_ms` (0.5 s) as the wait for that. Here a cause is gone: both plants
were restored after two tablets had fetched an order on part Q. One tablet's shift, with 240 MB of photos, is brought to
plant north as a file, and is deferred. Then the other tablet syncs a failure of part P with north, in a shift that also
builds on the lost order. North has saved it. 20 s later, with both plants linked all along, south is asked to release
P.

Right: south rejects the release, or withholds it. With CONTROL=1 no file is brought.
"""

# expect: fail

import os
import shutil
import time

import twin
from entries import hold, photo, release, revise
from nodes import mesh, start_all
from outcome import attempt, given, said, verdict, withheld

with twin.fleet() as fleet:
    north, south = plants = mesh(fleet, 2)
    photographer, inspector = tablets = [fleet.tablet(), fleet.tablet()]
    north.order(revise("P"), revise("Q"))
    twin.converge(plants)
    for plant in plants:
        twin.cli("backup", "--data", plant.data, "--output", f"{plant.data}.backup")
    north.order(hold("Q"))
    for tablet in tablets:
        tablet.follow("P", "Q")
        tablet.sync(north)
    for plant in plants:
        plant.kill()
    for plant in plants:
        shutil.rmtree(plant.data)
        twin.cli("restore", f"{plant.data}.backup", "--data", plant.data)
    start_all(plants, plants)

    for _ in range(12):
        photographer.record(photo("Q", 4 << 20)[0] for _ in range(5))
    if not os.environ.get("CONTROL"):
        file = photographer.call("POST", "send", b"{}")
        attempt(lambda: north.call("POST", "receive", file, "application/octet-stream"))
    time.sleep(8)

    inspector.record([twin.measure("Q", "C1", "10.00"), twin.measure("P", "C1", "11.00")])
    attempt(lambda: inspector.sync(north))
    saved = [suffix for suffix in north.status()["deferred"] if "P" in suffix["parts"] and suffix["durable"]]
    given(saved or north.reading("P")["open_findings"], "north has not saved the failure")
    time.sleep(20)

    shelves = [len(plant.status()["deferred"]) for plant in plants]
    answer = attempt(lambda: south.order(release("P")))
    verdict(
        withheld(answer),
        f"20 s after north saved a failure of P, its release at south is {said(answer)}; deferred at each: {shelves}",
    )
