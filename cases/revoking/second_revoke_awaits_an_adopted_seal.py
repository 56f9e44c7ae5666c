"""`revoke --last-seal` ends the wait for a last trusted seal that is lost, as the refusal and the guide say.

A tablet delivers three shifts, and is revoked. Its plant is restored to before them, and adopts the first two from another tablet.
The operator revokes again with the later of those seals. Its pack is lost too, so the plant now waits for that one, and refuses the
first shift's part with the same advice. Only naming both seals helps. Naming the first alone would void the second shift for good.

Right: the part is released. With CONTROL=1 the operator names both seals.
"""

import json
import shutil

import splits
import twin
from _restarts import CONTROL
from entries import release
from outcome import attempt, given, verdict, within

with splits.fleet() as fleet:
    (plant,), tablet, other = fleet.plants(1), fleet.tablet(), fleet.tablet()
    revoke = ("revoke", fleet.root / "fleet", "--name", tablet.data.name, "--data", plant.data)
    writer = tablet.status()["writer"]
    plant.order(*map(twin.plan, "ABC"))
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    for part in "ABC":
        tablet.record([twin.measure(part, "C1", "10.00")])
        tablet.sync(plant)
    other.follow("A", "B")
    other.sync(plant)
    tablet.kill()
    twin.cli(*revoke)

    plant.kill()
    shutil.rmtree(plant.data)
    twin.cli("restore", fleet.root / "backup", "--data", plant.data)
    plant.start().found(force=True)
    twin.cli(*revoke)
    other.sync(plant)
    given(within(20, lambda: all(twin.kinds(plant, part, "measure") for part in "AB")), "the shifts were not adopted")
    seals = sorted(json.loads(plant.call("GET", f"chain?writer={writer}"))["loose_seals"], key=lambda it: it["number"])
    twin.cli(*revoke, *(f"--last-seal={seal['id']}" for seal in (seals if CONTROL else seals[-1:])), check=False)
    answer = attempt(lambda: plant.order(release("A")))
    verdict(answer.get("verdict") == "accepted", f"the release: {answer.get('verdict') or answer['detail']}")
