"""A tablet is revoked at a rebuilt plant that still waits for the only share with that tablet's value.

The command refuses, so the part is still released once the share is back. With CONTROL=1 the share is mounted first.
"""

import os
import shutil
from functools import partial
from pathlib import Path

import twin
from entries import ballast, release, require
from nodes import status_of, wipe
from outcome import given, said, verdict, within

with twin.fleet() as fleet:
    whole, behind, away = (fleet.root / name for name in ("whole", "behind", "away"))
    whole.mkdir()
    behind.mkdir()
    options = ["--start-alone", "--disk-budget", "32MiB", "--archive", str(whole), "--archive", str(behind)]
    plant, tablet, filler = fleet.enrol("plant").start(options=options), fleet.tablet(), fleet.tablet()

    def gives(share: Path, part: str) -> bool:
        words = ["archive", "export", "--archive", share, "--data", plant.data, "--output", f"{share}.{part}", part]
        return twin.cli(*words, check=False).returncode == 0

    def make_an_era(part: str, *shares: Path) -> None:
        filler.record(ballast(part, 1 << 20))
        filler.sync(plant)
        for share in shares:
            twin.until(partial(gives, share, part), "an era is made", 120)

    def mount() -> None:
        shutil.rmtree(whole)
        away.rename(whole)
        twin.until(lambda: status_of(plant, "AFTER") == "in-work", "the plant has the later era", 120)

    plant.order(require("P", ["C1"]))
    tablet.follow("P")
    tablet.sync(plant)
    make_an_era("BEFORE", whole, behind)
    behind.rename(away)
    tablet.record([twin.measure("P", "C1", "10.00")])
    tablet.sync(plant)
    given(said(plant.order(release("P"))) == "accepted", "P is not released")
    make_an_era("AFTER", whole)
    tablet.kill()
    filler.kill()
    wipe(plant)
    shutil.rmtree(behind, ignore_errors=True)
    away.rename(behind)
    whole.rename(away)
    whole.mkdir()

    plant.start(options=options)
    if os.environ.get("CONTROL") == "1":
        mount()
    done = twin.cli("revoke", fleet.root / "fleet", "--name", tablet.data.name, "--data", plant.data, check=False)
    if away.exists():
        mount()
    within(15, lambda: status_of(plant, "P") != "released")
    status, told = status_of(plant, "P"), (done.stdout + done.stderr).decode().strip()
    verdict(status == "released", f"revoke said {told[:200]!r}, and P reads {status}")
