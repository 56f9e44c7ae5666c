"""An acknowledged patch must keep its place and its effect, when damage takes only what a plant can send again.

A tablet fetches a part's plan, records a passing value, and withdraws it, as measured on the wrong piece. It stops, and one sector of
what it had fetched is lost. No byte of its own patches is damaged. It starts, syncs, and the plant is sent a release.

Right: the plant has both patches under the ids that were acknowledged, and rejects the release, since nothing is measured.
If the ids must change, the withdrawal must still take effect.
With CONTROL=1 no sector is lost.
"""

# expect: fail

import base64
import os

import _faults
from _faults import CONTROL

import twin
from entries import release
from nodes import lose_parity
from outcome import attempt, given, said, verdict, within

with _faults.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    step = twin.plan("P")
    step["characteristics"][0]["requirement"] = base64.b64encode(os.urandom(6000)).decode()
    plant.order(step)
    tablet.follow("P")
    (log,) = tablet.data.glob("store/log.v1.*")
    before = len(log.read_bytes().rstrip(b"\0"))
    tablet.sync(plant)
    after = len(log.read_bytes().rstrip(b"\0"))
    given(after - before > 4096, "the plan is not in the tablet's log")

    ids = tablet.record([twin.measure("P", "C1", "10.00")])
    ids += tablet.record([{"kind": "correct", "part": "P", "target": ids[0], "text": "measured on the wrong piece"}])
    tablet.kill()
    if not CONTROL:
        lose_parity(log)
        with open(log, "r+b") as disk:
            disk.seek((before + after) // 2 // 512 * 512)
            disk.write(bytes(512))

    tablet.start()
    given(within(30, lambda: tablet.sync(plant) and twin.kinds(plant, "P", "correct")), "the patches are not delivered")
    kept = sum(entry["id"] in ids for entry in plant.trail("P"))
    answer = said(attempt(lambda: plant.order(release("P"))))
    verdict(
        answer != "accepted",
        f"a release on the withdrawn value is {answer}. {kept} of the 2 acknowledged ids are in the part's history",
    )
