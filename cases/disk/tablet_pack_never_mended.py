"""A tablet must mend a damaged pack of its own from the plant that has it.

A tablet follows 40 parts, records a shift on them and a photo of 3 MB, and delivers everything. It is stopped, and loses one
sector of that shift's pack. It starts again with the plant as its --peer, and also syncs with it. It is restarted once more on the way.

Right: within 40 s it gives its status, and every part reads as at the plant. Wrong: those parts can never be read or measured there again.

CONTROL=1 loses no sector.
"""

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import photo
from nodes import serve
from outcome import attempt, given, reply, verdict, within

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    parts = [f"A/SN-{number:07}" for number in range(40)]
    tablet.follow(*parts)
    tablet.record([*twin.shift("A", 40, 20_000), photo("P", 3_000_000)[0]])
    tablet.sync(plant)
    given(within(30, lambda: (tablet.data / "store/index.checkpoint").exists()), "there is no checkpoint")
    given(plant.status()["entries"] > 20_000 and tablet.status()["unsent"] == 0, "the shift was not delivered")
    stop(tablet)
    file, at, size, _ = next(record for record in records(tablet) if 30_000 < record[2] < 1_000_000)
    if not CONTROL:
        lose_sector(file, at + size // 2)
    failing = lambda: [
        part for part in parts if attempt(lambda: tablet.reading_bytes(part)) != plant.reading_bytes(part)
    ]

    def is_mended() -> bool:
        reply(lambda: tablet.sync(plant))
        return not failing() and reply(tablet.status) == "200"

    for _ in range(2):
        tablet.kill()
        if words := serve(tablet, plant):
            verdict(False, f"the tablet does not start: {words}")
        if within(20, is_mended, every=1):
            verdict(True, "every part reads as at the plant")
    bad = failing()
    recorded = bad and reply(lambda: tablet.record([twin.measure(bad[0], "C1", "10.00")]))
    print("sync:", reply(lambda: tablet.sync(plant)), "| a measurement of such a part:", recorded)
    verdict(
        False, f"after 40 s with the plant in reach, {len(bad)} parts cannot be read; status: {reply(tablet.status)}"
    )
