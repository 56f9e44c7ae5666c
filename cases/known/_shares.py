"""Shared by the cases about shares that are not mounted."""

import shutil
from pathlib import Path

import twin
from entries import hold, photo, revise
from nodes import wipe
from outcome import given, said
from twin import Fleet, Node


def naming(*shares: Path) -> list[str]:
    return [word for share in shares for word in ("--archive", str(share))]


def archiving(*shares: Path) -> list[str]:
    return ["--start-alone", "--disk-budget", "32MiB", *naming(*shares)]


def hold_on_one_share(fleet: Fleet) -> tuple[Node, Path, Path]:
    """A wiped plant, the share that has its hold of P, and a share that has only the eras before that hold."""
    whole, behind, away = (fleet.root / name for name in ("whole", "behind", "away"))
    whole.mkdir()
    behind.mkdir()
    plant, tablet = fleet.enrol("plant").start(options=archiving(whole, behind)), fleet.tablet()

    def make_an_era(filler: str) -> None:
        tablet.record([photo(filler, 1 << 20)[0]])
        tablet.sync(plant)

    def gives(share: Path, part: str) -> bool:
        output = fleet.root / f"{share.name}-{part}.export"
        output.unlink(missing_ok=True)
        words = ["archive", "export", *naming(share), "--data", plant.data, "--output", output, part]
        return twin.cli(*words, check=False).returncode == 0

    plant.order(revise("P"))
    make_an_era("BEFORE")
    twin.until(lambda: gives(whole, "BEFORE") and gives(behind, "BEFORE"), "both shares have an era", 120)
    behind.rename(away)
    given(said(plant.order(hold("P"))) == "accepted", "the hold is refused")
    given(not gives(whole, "AFTER"), "an export passes for a part that is in no era")
    make_an_era("AFTER")
    twin.until(lambda: gives(whole, "AFTER"), "one share has the hold", 120)
    wipe(plant)
    shutil.rmtree(behind, ignore_errors=True)  # A write that was under way may have made the folder anew.
    away.rename(behind)
    return plant, whole, behind


def leave_unmounted(share: Path) -> None:
    """Only its empty mount point is left."""
    share.rename(share.with_name("not-mounted"))
    share.mkdir()
