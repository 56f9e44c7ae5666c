"""A sync that succeeds has given the plant every entry that only the tablet has.

A tablet fetches 160,000 lanes from a plant. That plant and the entries' writer are then lost, so the tablet has the last
copy. It syncs three times with the surviving plant. The parts have long names only to keep the case short: the plant counts a
lane as 2, plus 1 for each head and for each 32 bytes of its name, and notes no more than 2,000,000.

Right: the surviving plant comes to show every part, or the syncs fail. Wrong: every sync succeeds, and some of the lanes
are never asked for.

With CONTROL=1 there are 40,000 lanes.
"""

# expect: fail

import json
import os
import random

import twin
from outcome import given, reply, verdict, within

COUNT = 40_000 if os.environ.get("CONTROL") == "1" else 160_000
BATCH = 20_000

with twin.fleet() as fleet:
    doomed, survivor = fleet.lone_plant(), fleet.lone_plant()
    writer, tablet = fleet.tablet(), fleet.tablet()
    parts = [f"{'PN-48213/':x<992}-{serial:07}" for serial in range(COUNT)]
    for first in range(0, COUNT, BATCH):
        writer.record({"kind": "tag", "part": part, "tag": "seen"} for part in parts[first : first + BATCH])
        tablet.call("PATCH", "worklist", json.dumps({"add": parts[first : first + BATCH]}).encode())
    writer.sync(doomed)
    given(tablet.sync(doomed)["received"] == COUNT, "the tablet should fetch every lane")
    doomed.kill()
    writer.kill()

    syncs = [reply(lambda: tablet.sync(survivor)) for _ in range(2)]
    twin.cli("revoke", fleet.root / "fleet", "--name", writer.data.name, "--data", survivor.data)
    syncs.append(reply(lambda: tablet.sync(survivor)))
    if "200" not in syncs:
        verdict(True, f"the syncs failed: {syncs[-1]}")
    given(
        within(70, lambda: (status := survivor.status())["entries"] and not status["deferred"], every=1),
        "the plant should adopt what it has saved",
    )
    syncs.append(reply(lambda: tablet.sync(survivor)))
    within(20, lambda: not survivor.status()["deferred"], every=1)
    missing = sum(not survivor.trail(part) for part in random.sample(parts, 500))
    verdict(
        not missing,
        f"syncs: {syncs}; of 500 parts that only the tablet had, {missing} are not at the plant, which has "
        f"{len(survivor.status()['deferred'])} suffixes deferred",
    )
