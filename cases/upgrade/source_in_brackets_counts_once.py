"""A JSON Lines row has the source `CMM 3 (bay 2)`. One tablet loads it with b026280d, and another with this release, while apart.

Right: it counts once. Both releases must give it one mark. With CONTROL=1 the source does not end in a bracket.
"""

# needs: earlier releases

import json
import os

import twin
from outcome import verdict
from releases import earlier_release

SOURCE = "CMM 3, bay 2" if os.environ.get("CONTROL") else "CMM 3 (bay 2)"

with twin.fleet() as fleet:
    file = fleet.root / "values.jsonl"
    file.write_text(json.dumps(twin.measure("P", "C1", "10") | {"at": "2026-03-01T08:00:00Z", "source": SOURCE}) + "\n")
    with earlier_release("TWINLAW_FOURTH"):
        first = fleet.tablet()
        twin.cli("record", "--data", first.data, file)
    first.kill()
    plant, second = fleet.lone_plant(), fleet.tablet()
    twin.cli("record", "--data", second.data, file)
    first.start().sync(plant)
    second.sync(plant)
    count = plant.reading("P")["measurements"]["C1"]["count"]
    verdict(count == 1, f"one row counts {count} times")
