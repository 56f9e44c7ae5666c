"""One lost sector in a tablet's own unsent pack must not strand everything that it records afterwards.

An offline tablet records measurements and a photo of 3 MB, and pauses, so that they go into its log and its index. It is
stopped, and loses one sector of the pack with those measurements. No peer has that pack. It starts again, acknowledges a
failing measurement of another part, and syncs with a sound plant. It is restarted once more on the way.

Right: the later measurement reaches the plant. What the sector held may be lost. A tablet that refuses to start, or to
record, is right too. Wrong: it goes on acknowledging patches, and waits for ever for a peer's copy that cannot exist.

CONTROL=1 loses no sector.
"""

import time

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import photo
from nodes import serve
from outcome import attempt, given, reply, verdict, within


def start(node: twin.Node) -> None:
    if serve(node):
        verdict(True, "the tablet refuses to start")


with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    tablet.record([*twin.shift("A", 40, 20_000), photo("P", 3_000_000)[0]])
    if not within(15, lambda: (tablet.data / "store/index.checkpoint").exists()):
        tablet.call("POST", "send", b"{}")  # This build seals only when it is asked to.
        time.sleep(2)
    stop(tablet)
    packs = [record for record in records(tablet) if 30_000 < record[2] < 1_000_000]
    given(packs, "the measurements are not in the log")
    file, at, size, _ = packs[0]
    if not CONTROL:
        lose_sector(file, at + size // 2)
    start(tablet)
    time.sleep(3)
    saved = attempt(lambda: tablet.record([twin.measure("LATER", "C1", "11.00") | {"verdict": "fail"}]))
    if isinstance(saved, dict):
        verdict(True, f"the tablet refuses to record: {saved['detail']}")
    for turn in range(10):
        synced = reply(lambda: tablet.sync(plant))
        if within(3, lambda: plant.trail("LATER")):
            verdict(True, "the later measurement reached the plant")
        if turn == 4:
            stop(tablet)
            start(tablet)
    print("status:", reply(tablet.status), "| send:", reply(lambda: tablet.call("POST", "send", b"{}")))
    verdict(
        False, f"a measurement saved after the damage is not at the plant after 10 syncs and a restart; sync: {synced}"
    )
