"""Two plants are split. The north withdraws Bo's key and gives some parts needs, while the south goes on releasing.

- SHIPPED is released in the south on Bo's stamp.
- DOUBLED is too, but the north has lifted its hold on a stamp by Ana, who had already stamped the other role.
- SHED has its needs taken off in the south on Bo's stamp, and the north has lifted its hold. It is to be released after the split.
- EARLY is released in the south before the needs arrive. TWICE gets its plan on both sides, with needs only in the north.

Right: none reads released at either plant, and both verifiers pass each export. With CONTROL=1 the north does nothing, and all are released.
"""

import json

from _shop import CONTROL, Shop, comes_to, lift, needing, outcome

import splits
import twin
from entries import release, revise
from outcome import finish, given

with splits.fleet() as fleet:
    net, alone = splits.Net(fleet), ["--start-alone"]
    north = net.start(net.enrol(), options=alone)
    south, shop = net.start(net.enrol(), north, options=alone), Shop(fleet, north)

    def accept(plant: twin.Node, *steps: twin.Json) -> None:
        said = outcome(splits.send(plant, *steps, min_copies=1, allow_stale=True))
        given(said == "accepted", f"{steps} gets {said}")

    shop.hire("ana", "inspector", "engineer")
    shop.hire("bo", "engineer")
    shop.measured(fleet.tablet(), ["SHIPPED", "DOUBLED", "SHED"], "inspector", "engineer")
    accept(north, revise("EARLY"))
    shop.stamp(north, "ana", "inspector", "SHIPPED", "DOUBLED")
    shop.stamp(north, "bo", "engineer", "SHIPPED", "DOUBLED")
    (fleet.root / "shed.json").write_text(json.dumps({"key": "shed", "by": "bo", "steps": [twin.plan("SHED")]}))
    shop.stamp(north, "bo", "engineer", "--order", fleet.root / "shed.json")
    twin.converge([north, south])

    net.split(south)
    if not CONTROL:
        given(shop.withdraw(north, "bo").returncode == 0, "no withdrawal")
        shop.stamp(north, "ana", "engineer", "DOUBLED")
        accept(north, lift(north, "DOUBLED"), lift(north, "SHED"))
        accept(north, *(revise(it) | {"needs": needing(it, "inspector")["needs"]} for it in ("EARLY", "TWICE")))
    accept(south, twin.plan("SHED"), revise("TWICE"), *map(release, ["SHIPPED", "DOUBLED", "EARLY", "TWICE"]))
    net.split()
    twin.converge([north, south])

    right = {"SHIPPED": "escape", "DOUBLED": "escape", "SHED": "in-work", "EARLY": "contested", "TWICE": "contested"}
    faults = []
    if (said := shop.release(north, "SHED")) != ("accepted" if CONTROL else "missing-stamp"):
        faults.append(f"the release of SHED gets {said}")
    for part, status in right.items():
        if not comes_to("released" if CONTROL else status, part, north, south):
            faults.append(f"{part} reads {south.reading(part)['status']}")
    faults += shop.audit(south, *right) + shop.leaks()
finish(faults, "no part rests on a withdrawn stamp, on one person in two roles, or on none")
