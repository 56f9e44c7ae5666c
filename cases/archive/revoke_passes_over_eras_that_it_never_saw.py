"""Three plants are destroyed. The survivor was cut off, and lacks their last era. It restarts while its shares are away.

The operator follows "Replacing a site": `retire --force`, and `revoke` for each plant. The survivor knows nothing of the era,
so a `revoke` that passed would take the archived release's trust for good.

Right: `revoke` refuses, and the part is released once the shares are back. With CONTROL=1 the shares stay.
"""

from functools import partial
from pathlib import Path

import twin
from entries import ballast, release, revise
from nodes import status_of
from outcome import given, said, verdict, within
from splits import CONTROL, Net, fleet

with fleet() as made:
    net, shares = Net(made), [made.root / "west", made.root / "east"]
    options, plants = ["--disk-budget", "32MiB"], list[twin.Node]()
    for share in shares:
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

    def make_an_era(part: str) -> None:
        tablet.record(ballast(part, 1 << 20))
        tablet.sync(lost[0])
        for share in shares:
            twin.until(partial(gives, share, part), "an era is made", 120)

    make_an_era("BEFORE")
    net.split(survivor)
    given(said(lost[0].order(revise("P"), release("P"))) == "accepted", "P is not released")
    make_an_era("AFTER")
    for node in (*lost, tablet):
        node.kill()
    twin.until(lambda: survivor.status()["archive"]["lacks"], "the survivor knows what it lacks")

    away = [] if CONTROL else [share.rename(share.with_suffix(".away")) for share in shares]
    if away:
        survivor.kill()
        survivor.start(options=options, ready=False)
        within(30, lambda: not survivor.status()["archive"]["lacks"])
    twin.cli("retire", "--data", survivor.data, "--force", *(it.data.name for it in lost))
    done = twin.cli("revoke", made.root / "fleet", "--name", lost[0].data.name, "--data", survivor.data, check=False)
    for share in away:
        share.rename(share.with_suffix(""))
    twin.until(lambda: status_of(survivor, "AFTER") == "in-work", "the survivor has the era", 120)
    within(15, lambda: status_of(survivor, "P") != "released")
    status, told = status_of(survivor, "P"), (done.stdout + done.stderr).decode().strip()
    verdict(status == "released", f"revoke said {told[:120]!r}, and P reads {status}")
