"""Under cb3e7c20, the parts A and B each have a voided value and a spare copy of it, and A is released. One of two plants is upgraded.

The old plant then releases B. Later the upgraded plant is rolled back.

Right: A is listed and stays released. B is an escape at both plants, also after the roll back. With CONTROL=1 B's value is not voided.
"""

# needs: earlier releases
# run: rolling

import contextlib
import json
import os

from _rolling import OLD, restart

import twin
from entries import release
from nodes import mesh
from outcome import given, verdict, within

CONTROL = os.environ.get("CONTROL") == "1"

with contextlib.ExitStack() as stack:
    with OLD.running():
        fleet = stack.enter_context(twin.fleet())
        file = fleet.root / "a.csv"
        file.write_text("Serial,Char,Value\nA,C1,10.01\nB,C1,10.01\n")
        (new, old), tablets = mesh(fleet, 2), [fleet.tablet(), fleet.tablet()]
        for tablet in tablets:
            twin.cli("record", "--data", tablet.data, file)
            tablet.sync(old)
    for part in "A" if CONTROL else "AB":
        first = next(it["id"] for it in old.trail(part) if it["kind"] == "measure")
        old.order({"kind": "void", "part": part, "measurements": [first], "text": "bad setup"})
    given(old.order(twin.plan("A"), twin.plan("B"), release("A"))["verdict"] == "accepted", "A is not released")
    twin.converge([new, old])
    restart(new, old)
    given(old.order(release("B"))["verdict"] == "accepted", "B is not released")

    def shown() -> list[str]:
        return [plant.reading(part)["status"] for plant in (new, old) for part in "AB"]

    right = ["released", "released" if CONTROL else "escape"] * 2
    is_right = within(30, lambda: shown() == right)
    done = twin.cli("parts", "--data", new.data, "--status", "released", "--in-question", "--json")
    listed = [it["part"] for it in json.loads(done.stdout)["parts"]]
    restart(new, old, is_old=True)
    escapes = [it["part"] for it in json.loads(new.call("GET", "parts?status=escape"))["parts"]]
    is_right = is_right and shown() == right and listed == ["A"] and escapes == ([] if CONTROL else ["B"])
    verdict(is_right, f"the plants show {shown()}, {listed} was in question, and the old program lists {escapes}")
