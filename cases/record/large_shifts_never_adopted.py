"""After a plant's restore, history that builds on its lost orders is admitted, with no operator.

The only plant is backed up, and then takes an order on P. Some tablets each fetch P, and deliver a shift that has one
measurement of P. The shifts come to over 8 MiB in all. The plant takes a second order on P, and the tablets fetch it.
The plant is restored from the backup, and the tablets sync again and again. They have every entry, and give it.

Right: within 60 s each sync succeeds, and the plant shows each tablet's measurement; or the status says whom it awaits,
or that something is stranded, so that an operator knows what to do. With CONTROL=1 the shifts are small. TABLETS=40 has
that many tablets with 50,000 plain measurements each, in place of two with long notes.
"""

# expect: fail

import base64
import os
import shutil

import twin
from entries import hold
from outcome import attempt, verdict, within
from twin import Json

TABLETS, IS_SMALL = int(os.environ.get("TABLETS", "2")), bool(os.environ.get("CONTROL"))


def bulk(name: str) -> list[Json]:
    if TABLETS > 2:
        return twin.shift(name, patches=400 if IS_SMALL else 50_000)
    texts = (base64.b64encode(os.urandom(75 if IS_SMALL else 750_000)).decode() for _ in range(12))
    return [{"kind": "note", "part": name, "text": text} for text in texts]


with twin.fleet() as fleet:
    plant, tablets, saved = fleet.plants(1)[0], [fleet.tablet() for _ in range(TABLETS)], set()
    plant.order(twin.plan("P"))
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")

    plant.order(hold("P", "H-1"))
    for tablet in tablets:
        tablet.follow("P")
        tablet.sync(plant)
        saved.add(tablet.record([twin.measure("P", "C1", "11.00"), *bulk(tablet.data.name)])[0])
        tablet.sync(plant)
    plant.order(hold("P", "H-2"))
    for tablet in tablets:
        tablet.sync(plant)

    plant.kill()
    shutil.rmtree(plant.data)
    twin.cli("restore", fleet.root / "backup", "--data", plant.data)
    plant.start()

    def failed_syncs() -> int:
        return sum("http" in attempt(lambda tablet=tablet: tablet.sync(plant)) for tablet in tablets)

    def shown() -> int:
        return len(saved & {line["id"] for line in plant.trail("P")})

    took = within(60, lambda: not failed_syncs() and shown() == TABLETS, 1)
    status = plant.status()
    awaits = sorted({name for suffix in status["deferred"] for name in suffix["awaits"]})
    verdict(
        took or awaits or status["stranded"],
        f"after {took or 60} s, {failed_syncs()} of {TABLETS} syncs fail, and the plant shows {shown()} of their "
        f"failures of P, which reads {plant.reading('P')['status']}; {len(status['deferred'])} suffixes are deferred, "
        f"{len(status['stranded'])} are stranded, and it awaits {awaits}",
    )
