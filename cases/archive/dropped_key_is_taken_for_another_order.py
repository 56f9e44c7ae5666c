"""The key of an order in dropped history is used again, for a release of another part. The archives are sound.

The plant refuses that, as one that has not dropped does, or names the key in the status. A retry of the first order
still gets its first answer. With CONTROL=1 nothing is dropped.
"""

import itertools
import json
import os

import twin
from entries import ballast, hold, release, revise
from outcome import attempt, finish, given, said, within

KEY = "erp-4711"

with twin.fleet() as fleet:
    options, fillers = ["--disk-budget", "32MiB"], itertools.count()
    for name in ("a", "b"):
        (fleet.root / name).mkdir()
        options += ["--archive", str(fleet.root / name)]
    plant, tablet = fleet.enrol("plant").start(options=options), fleet.tablet()

    def keyed(*steps: twin.Json) -> str:
        body = json.dumps({"key": KEY, "by": "quality-1", "steps": steps}).encode()
        return said(attempt(lambda: json.loads(plant.call("POST", "orders", body))))

    given(keyed(hold("P")) == "accepted", "the hold is rejected")
    end = plant.status()["log_bytes"]
    while not os.environ.get("CONTROL") and not within(0.5, lambda: plant.status()["archive"]["floor_bytes"] >= end):
        given((number := next(fillers)) < 200, "nothing is dropped")
        tablet.record(ballast(f"filler-{number}", 1 << 20))
        tablet.sync(plant)
    plant.kill()
    plant.start(options=options)
    faults = []
    if keyed(revise("Q"), release("Q")) == "accepted" and not within(15, lambda: KEY in json.dumps(plant.status())):
        faults.append("another order under a used key is accepted, and nothing reports it")
    if (again := keyed(hold("P"))) != "accepted":
        faults.append(f"a retry of the first order now gets {again}")
finish(faults, "the second use of the key does not pass in silence")
