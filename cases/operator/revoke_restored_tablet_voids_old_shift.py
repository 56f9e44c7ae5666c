"""A revoked device stays trusted up to its last seal, and plants void only what it sealed later.

A tablet is backed up, and then delivers Tuesday's shift. It breaks, is restored from the backup as the guide says, and
delivers Wednesday's shift. A part is released on each shift. Then the tablet is lost, and the operator revokes it. It
seals nothing after that. If `revoke` asks for --last-seal, the operator names every tip that it lists, or failing that
the newest.

Right: the tablet is revoked, and both parts still read `released`.
Wrong: measurements that the plant held long before the loss are voided.
CONTROL=1 restarts the tablet in place of restoring it.
"""

# expect: fail

import re
import time

from _tools import CONTROL, restored, text

import twin
from entries import release, require
from outcome import given, verdict

with twin.fleet() as fleet:
    (plant,), tablet = fleet.plants(1), fleet.tablet()
    parts = ["MONDAY", "TUESDAY", "WEDNESDAY"]
    plant.order(*(require(part, ["C1"]) for part in parts))
    tablet.follow(*parts)
    tablet.sync(plant)

    def work(part: str) -> None:
        tablet.record([twin.measure(part, "C1", "10.00")])
        tablet.sync(plant)
        given(plant.order(release(part))["verdict"] == "accepted", f"{part} is released")

    work("MONDAY")
    twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup")
    work("TUESDAY")
    name, tuesday = tablet.data.name, tablet.status()["at_plant"]["id"]
    tablet.kill()
    tablet = tablet.start() if CONTROL else restored(fleet, fleet.root / "backup", "restored").start()
    work("WEDNESDAY")
    tablet.kill()

    revoke = ["revoke", fleet.root / "fleet", "--name", name, "--data", plant.data]
    done = twin.cli(*revoke, check=False)
    print("revoke:", text(done))
    if done.returncode:
        tips = sorted(re.findall(r"[0-9a-f]{64}", done.stderr.decode()), key=lambda tip: tip == tuesday)
        given(tips, "revoke names the tips")
        for chosen in (tips, tips[:1]):
            done = twin.cli(*revoke, *(word for tip in chosen for word in ("--last-seal", tip)), check=False)
            print(f"revoke with {len(chosen)} --last-seal:", text(done))
            if not done.returncode:
                break
    given(not done.returncode, "the tablet is revoked")
    time.sleep(4)
    statuses = {part: plant.reading(part)["status"] for part in parts}
    voids = [
        step["text"]
        for part in parts
        for line in plant.trail(part)
        for step in line.get("steps", [])
        if step["kind"] == "void"
    ]
    verdict(set(statuses.values()) == {"released"}, f"after the revocation the parts read {statuses}; voids: {voids}")
