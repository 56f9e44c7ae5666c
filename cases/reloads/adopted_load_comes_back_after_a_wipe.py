"""A tablet is wiped. One of its shifts is lost for good. The next has a load, and reaches the plant in a file, which adopts it.

Right: after a sync the tablet takes the grown log, and each row counts once.
"""

from _reloads import load, sheet, try_call

import twin
from entries import without_pack
from nodes import wipe
from outcome import verdict, within

with twin.fleet() as fleet:
    plant, tablet, suffix = fleet.lone_plant(), fleet.tablet(), fleet.root / "suffix"
    for part in "LOSTPART", "KEPT":
        load(tablet, plant, "plain", f"{part},C1,10.01")
        suffix.unlink(missing_ok=True)
        twin.cli("send", "--data", tablet.data, "--output", suffix)
    suffix.write_bytes(without_pack(suffix.read_bytes(), b"LOSTPART"))
    wipe(tablet)
    twin.cli("receive", "--data", plant.data, suffix, check=False)
    tablet.start()
    twin.until(lambda: tablet.sync(plant) and plant.trail("KEPT"), "the plant adopts the shift", 180)

    grown = sheet("KEPT,C1,10.01", "KEPT,C2,10.02")
    if not within(30, lambda: "http" not in try_call(tablet, plant, grown, "only-new")):
        verdict(False, "the log is refused after every sync")
    tablet.sync(plant)
    counts = [it["count"] for it in plant.reading("KEPT")["measurements"].values()]
    verdict(counts == [1, 1], f"the two rows count {counts} times")
