"""A carrier takes the lanes of a shift that it carries, so that a plant can read the shift.

A carrier follows part P, and syncs with an inspector's tablet. Later P leaves the carrier's list. The inspector fetches
a hold on P from a plant that is cut off, and records a crack on P and a measurement on Q. The two tablets
sync, twice. The inspector's tablet and the cut-off plant are then destroyed and revoked. The carrier syncs with another plant.

Right: that plant comes to show the crack, the hold and the measurement, or the tablets' sync fails.
With CONTROL=1 the carrier never followed P.
"""

# expect: fail

import _starts
from _starts import CONTROL

import twin
from entries import hold
from outcome import reply, verdict, within

with _starts.fleet() as fleet:
    doomed, survivor = fleet.lone_plant(), fleet.lone_plant()
    inspector, carrier = fleet.tablet(), fleet.tablet()
    inspector.follow("P", "Q")
    carrier.follow(*(["X"] if CONTROL else ["P", "X"]))
    carrier.sync(inspector)
    carrier.follow("X")

    doomed.order(hold("P"))
    inspector.sync(doomed)
    doomed.kill()
    inspector.record(
        [{"kind": "flag", "part": "P", "code": "crack", "text": "at the root"}, twin.measure("Q", "C1", "10.00")]
    )
    syncs = [reply(lambda: carrier.sync(inspector)) for _ in range(2)]
    if "200" not in syncs:
        verdict(not CONTROL, f"the tablets' syncs fail: {syncs}")
    inspector.kill()

    delivered = [reply(lambda: carrier.sync(survivor))]
    for lost in (doomed, inspector):
        twin.cli("revoke", fleet.root / "fleet", "--name", lost.data.name, "--data", survivor.data)
    delivered.append(reply(lambda: carrier.sync(survivor)))
    shown = lambda: {part: [line["kind"] for line in survivor.trail(part)] for part in "PQ"}
    is_whole = lambda: "flag" in shown()["P"] and "measure" in shown()["Q"]
    within(20, is_whole, every=0.5)
    verdict(
        is_whole(),
        f"the tablets' syncs: {syncs}; the carrier's with the plant: {[it[:120] for it in delivered]}. The plant shows {shown()},"
        f" and calls {len(survivor.status()['stranded'])} suffix stranded",
    )
