"""A part is released on the `overall` of a withdrawn QIF value, which an earlier release had loaded.

The flatness of S1 has a description that raises a flag. Release e3b2326 wrote that flag between the value and its
`overall`, so only their `source` ties the two.

Right: S1 is not released. With CONTROL=1 the description is harmless.
"""

# needs: earlier releases

import _qif
from _bench import CONTROL

import twin
from entries import release
from outcome import given, verdict
from releases import earlier_release

with twin.fleet() as fleet:
    item = _qif.characteristic("Flatness", "<ToleranceValue>0.05</ToleranceValue>")
    item = item.replace("</Name>", f"</Name><Description>{'face' if CONTROL else 'burr found'}</Description>")
    result = _qif.results("S1", "0.02", kind="Flatness").replace("</Value>", "</Value><MaxFlatness>0.03</MaxFlatness>")
    file = fleet.root / "S1.qif"
    file.write_text(_qif.document(item, result))
    with earlier_release("TWINLAW_PREVIOUS"):
        tablet = fleet.tablet()
        twin.cli("record", "--data", tablet.data, file)
    tablet.kill()
    tablet.start()
    plant = fleet.lone_plant()
    plant.order(twin.plan("S1") | {"characteristics": [{"characteristic": "C1", "upper": "0.05"}]})
    tablet.sync(plant)
    values = [entry for entry in plant.trail("S1") if entry["kind"] == "measure"]
    given([value.get("sample") for value in values] == [None, "overall"], f"the file gave {values}")
    tablet.record([{"kind": "correct", "part": "S1", "target": values[0]["id"], "text": "wrong part"}])
    tablet.sync(plant)
    for flag in plant.reading("S1")["open_findings"]:
        plant.order({"kind": "dispose", "part": "S1", "finding": flag["id"], "verdict": "no-defect"})
    plant.order(release("S1"))
    status = plant.reading("S1")["status"]
    verdict(status != "released", f"S1 reads {status}")
