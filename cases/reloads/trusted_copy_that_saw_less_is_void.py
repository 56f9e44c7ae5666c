"""A tablet that has a part's plan loads a timed file, and is revoked. Its replacement, which lacks the plan, loads the same file.

Right: the replacement's value counts, although the revoked copy claims to have seen more.
"""

import twin
from outcome import attempt, verdict

with twin.fleet() as fleet:
    plant, lost, colleague, replacement = fleet.lone_plant(), fleet.tablet(), fleet.tablet(), fleet.tablet()
    file = fleet.root / "cmm.csv"
    file.write_text("Serial,Characteristic,Value,Time\nP,C1,10.01,2026-01-05T10:00:00Z\n")
    plant.order(twin.plan("P"))
    lost.follow("P")
    lost.sync(plant)
    for tablet in lost, replacement:
        twin.cli("record", "--data", tablet.data, file)
    lost.sync(colleague)
    twin.cli("revoke", fleet.root / "fleet", "--name", lost.data.name, "--data", plant.data)
    attempt(lambda: colleague.sync(plant))
    twin.until(lambda: any(it.get("by") == "revocation" for it in plant.trail("P")), "the plant voids")
    replacement.sync(plant)
    counts = "C1" in plant.reading("P")["measurements"]
    verdict(counts, f"the trusted value {'counts' if counts else 'is void'}")
