"""A tablet records one ordinary measurement, whose characteristic is named `$serde_json::private::RawValue`.

The tablet may refuse the name. If it saves it, a deep read of the part must be answered at each plant, no node may die, and
`why`, `read`, `form3` and `replay --why` must work.

CONTROL=1 leaves the `$` out of the name.
"""

# expect: fail

import json
import os

import twin
from entries import release, revise
from outcome import attempt, finish, reply, verdict

NAME = "$serde_json::private::RawValue"[1 if os.environ.get("CONTROL") else 0 :]

with twin.fleet() as fleet:
    plants, tablet, faults = fleet.plants(2), fleet.tablet(), []
    plants[0].order(revise("P"), release("P"))
    saved = attempt(lambda: tablet.record([twin.measure("P", NAME, "10.00")]))
    if isinstance(saved, dict):
        verdict(saved["http"] == 400, f"the name was refused: {saved['detail']}")
    tablet.sync(plants[0])
    twin.converge(plants)

    export = fleet.root / "P.export"
    twin.cli("export", "--data", plants[0].data, "--output", export, "P")
    commands = [[word, "--data", plants[0].data, "P"] for word in ("why", "read", "form3")] + [
        ["replay", "--why", export]
    ]
    for command in commands:
        done = twin.cli(*command, check=False)
        if done.returncode:
            faults.append(f"`{command[0]}` exits {done.returncode}")
    for plant in plants:
        answer = reply(lambda: json.loads(plant.reading_bytes("P", deep="true")))
        if answer != "200":
            assert plant.process
            ended = attempt(lambda: plant.process.wait(10)) if answer == "no answer" else None
            faults.append(f"a deep read at {plant.data.name} got {answer}, and its process ended with {ended}")
    finish(faults, "every node and command read the part")
