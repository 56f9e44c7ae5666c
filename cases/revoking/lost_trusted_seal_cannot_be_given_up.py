"""A tablet is revoked. Its plant is then restored from a backup that lacks the last trusted seal, and refuses releases.

Right: `revoke --last-seal` with the plant's latest seal ends that, as the refusal and the guide say.
With CONTROL=1 the backup has the last trusted seal.
"""

import json

import twin
from _commands import CONTROL, restored, text
from entries import release
from outcome import attempt, said, verdict

with twin.fleet() as fleet:
    (plant,), tablet = fleet.plants(1), fleet.tablet()
    revoke, writer = ("revoke", fleet.root / "fleet", "--name", tablet.data.name), tablet.status()["writer"]
    plant.order(twin.plan("A"), twin.plan("B"))
    for part in "AB":
        tablet.record([twin.measure(part, "C1", "10.00")])
        tablet.sync(plant)
        twin.cli("backup", "--data", plant.data, "--output", fleet.root / part)
    tablet.kill()
    twin.cli(*revoke, "--data", plant.data)
    plant.kill()
    plant = restored(fleet, fleet.root / ("B" if CONTROL else "A"), "restored").start()
    plant.found(force=True)
    twin.cli(*revoke, "--data", plant.data)
    (tip,) = json.loads(plant.call("GET", f"chain?writer={writer}"))["tips"]
    again = twin.cli(*revoke, "--data", plant.data, "--last-seal", tip["id"], check=False)
    answer = said(attempt(lambda: plant.order(release("A"))))
    verdict(answer == "accepted", f"the release is {answer}, after `revoke --last-seal` gave {text(again)}")
