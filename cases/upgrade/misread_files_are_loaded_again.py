"""The fourth release misread a limit, a merged heat and a lot in a title, and their parts were released.

Right: after the upgrade, `--replace` makes the bad part an escape, lets the recalls reach the others, and counts no value
twice. A file that was read rightly is already recorded, and may grow.
"""

# needs: earlier releases

import twin
from entries import release
from outcome import finish, given
from releases import earlier_release

FILES = {
    "limit.csv": "Serial,Char,Requirement,Value\nA,C1,MAX.005,.020\n",
    "merged.csv": "Serial,Heat,Char,Upper,Value\nB,H-9,C1,5,4\nC,,C1,5,4\n",
    "title.csv": "Final inspection - Lot 4711\nSerial,Char,Upper,Value,Date\nD,C1,5,4,2026-03-02 07:01:11\n",
    "sound.csv": "Serial,Batch,Char,Upper,Value,Gauge,Date\nE,B-7,C1,5,4,G-3,2026-03-02 07:01\n",
}

with twin.fleet() as fleet:
    with earlier_release("TWINLAW_FOURTH"):
        plant, tablet = fleet.lone_plant(), fleet.tablet()
        for name, text in FILES.items():
            (fleet.root / name).write_text(text)
            twin.cli("record", "--data", tablet.data, fleet.root / name)
        tablet.sync(plant)
        for part in "ABCDE":
            plan = {"kind": "revise", "part": part, "revision": "A", "characteristics": [{"characteristic": "C1"}]}
            given(plant.order(plan, release(part))["verdict"] == "accepted", f"{part} is stopped")
    for node in (plant, tablet):
        node.kill()
    plant.start(options=["--start-alone"])
    tablet.start()
    (fleet.root / "sound.csv").write_text(FILES["sound.csv"] + "F,B-7,C1,5,4,G-3,2026-03-02 07:02\n")
    for name in FILES:
        options = [] if name == "sound.csv" else ["--replace", "--blank-field", "above"]
        twin.cli("record", "--data", tablet.data, fleet.root / name, *options)
    tablet.sync(plant)
    for field in ("heat=H-9", "lot=4711"):
        twin.cli("recall", "--data", plant.data, "--field", field, "--key", field, "--by", "ana", "--text", "bad")
    faults = []
    for part in "ABCDE":
        reading = plant.reading(part)
        status, count = reading["status"], reading["measurements"]["C1"]["count"]
        if (status == "released") != (part == "E") or count != 1:
            faults.append(f"{part} reads {status} with {count} values")
    finish(faults, "each misread part is stopped, and each value counts once")
