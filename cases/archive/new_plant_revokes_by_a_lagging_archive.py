"""Three plants are destroyed, and only the west share has their last era. That share is away, and the east one lags.

The operator retires them, adds a plant, and revokes one of them there.

Right: `revoke` refuses. Once the share is back it passes, and the part is released. With CONTROL=1 the share comes back first.
"""

from functools import partial
from pathlib import Path

import twin
from entries import ballast, release, revise
from nodes import status_of
from outcome import given, said, verdict, within
from splits import CONTROL, Net, fleet

with fleet() as made:
    net, west, east = Net(made), made.root / "west", made.root / "east"
    options, plants = ["--disk-budget", "32MiB"], list[twin.Node]()
    for share in (west, east):
        share.mkdir()
        options += ["--archive", str(share)]
    for _ in range(4):
        plants.append(net.start(net.enrol(), *plants[:1], options=options))
    twin.until(lambda: all(len(it.status()["counted_plants"]) == 4 for it in plants), "all plants count")
    *lost, survivor = plants
    tablet = made.tablet()

    def gives(share: Path, part: str) -> bool:
        words = ["archive", "export", "--archive", share, "--data", tablet.data, "--output", f"{share}.{part}", part]
        return twin.cli(*words, check=False).returncode == 0

    def make_an_era(part: str, *shares: Path) -> None:
        tablet.record(ballast(part, 1 << 20))
        tablet.sync(lost[0])
        for share in shares:
            twin.until(partial(gives, share, part), "an era is made", 120)

    make_an_era("BEFORE", west, east)
    net.split(survivor)
    east.rename(east.with_suffix(".away"))
    given(said(lost[0].order(revise("P"), release("P"))) == "accepted", "P is not released")
    make_an_era("AFTER", west)
    for node in (*lost, tablet):
        node.kill()
    east.with_suffix(".away").rename(east)
    away = [] if CONTROL else [west.rename(west.with_suffix(".away"))]
    twin.cli("retire", "--data", survivor.data, "--force", *(it.data.name for it in lost))
    net.split()
    new = net.start(net.enrol(), survivor, options=options)

    def revokes() -> bool:
        words = ["revoke", made.root / "fleet", "--name", lost[0].data.name, "--data", new.data]
        return twin.cli(*words, check=False).returncode == 0

    has_revoked = revokes()
    for share in away:
        share.rename(west)
    twin.until(lambda: status_of(new, "AFTER") == "in-work", "the new plant has the era", 120)
    twin.until(lambda: has_revoked or revokes(), "`revoke` passes", 120)
    within(10, lambda: status_of(new, "P") != "released")
    status = status_of(new, "P")
    verdict(status == "released", f"the first revoke {'passed' if has_revoked else 'refused'}, and P reads {status}")
