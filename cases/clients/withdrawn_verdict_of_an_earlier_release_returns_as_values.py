"""A withdrawn QIF flatness counts again, if it has only a least and a greatest value and release 0.1.0 had loaded it.

Promise L14, rank 2. That release recorded only the verdict. The values have no twin, so loading the same file again saves them.
It needs TWINLAW_OLD.

Right: S1 gains no measurement. With CONTROL=1 the result has a plain value.
"""

# needs: earlier releases

import _qif
from _bench import CONTROL

import twin
from outcome import given, verdict
from releases import earlier_release

EXTREMES = "<MaxValue>0.02</MaxValue><MinValue>0.01</MinValue>"

with twin.fleet() as fleet:
    result = _qif.results("S1", "0.01", kind="Flatness")
    result = result if CONTROL else result.replace("<Value>0.01</Value>", EXTREMES)
    file = fleet.root / "S1.qif"
    file.write_text(_qif.document(_qif.characteristic("Flatness", "<ToleranceValue>0.05</ToleranceValue>"), result))
    with earlier_release("TWINLAW_OLD"):
        tablet = fleet.tablet()
        twin.cli("record", "--data", tablet.data, file)
    tablet.kill()
    tablet.start()
    before = [entry for entry in tablet.trail("S1") if entry["kind"] == "measure"]
    given(len(before) == 1, f"the file gave {before}")
    tablet.record([{"kind": "correct", "part": "S1", "target": before[0]["id"], "text": "wrong part"}])
    twin.cli("record", "--data", tablet.data, file, check=False)
    after = [entry.get("value") for entry in tablet.trail("S1") if entry["kind"] == "measure"]
    verdict(len(after) == 1, f"S1 has the values {after}")
