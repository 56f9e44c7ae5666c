"""A keyed call that is repeated after a second restore of one backup must make no escape of a sound, released part.

P is reworked, and Q's gauge is voided. One keyed call measures both again, and both are released. The tablet came
from a backup that is older than those orders. That is restored once more, and the client repeats the call offline. The new copies saw
neither order, and have the same generation.

Right: if the values have an `at`, both parts stay released. With none they read `contested`, until one `resolve` makes them released.
"""

from datetime import UTC, datetime

from _repeats import agreed, backup, call, restore

import twin
from entries import release
from outcome import given, verdict


def statuses(is_dated: bool) -> list[str]:
    with twin.fleet() as fleet:
        plant, tablet = fleet.lone_plant(), fleet.tablet()
        plant.order(*map(twin.plan, "PQ"))
        tablet.follow(*"PQ")
        tablet.sync(plant)
        good = [twin.measure(part, "C1", "10.00") | {"gauge": "G"} for part in "PQ"]
        finding, _ = tablet.record([twin.measure("P", "C1", "11"), good[1]])
        tablet.sync(plant)
        copy = backup(tablet)
        restore(tablet, copy)
        plant.order(
            {"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"},
            {"kind": "void", "part": "Q", "gauge": "G", "text": "dropped"},
        )
        tablet.sync(plant)
        again = [value | {"at": datetime.now(UTC).isoformat()} for value in good] if is_dated else good
        call(tablet, "again", *again)
        tablet.sync(plant)
        given(plant.order(*map(release, "PQ"))["verdict"] == "accepted", "they were not released")

        restore(tablet, copy)
        given("ids" in call(tablet, "again", *again), "the repeat failed")
        tablet.sync(plant)
        found = [agreed(plant, part)["status"] for part in "PQ"]
        if found == ["contested"] * 2:
            twin.cli(
                "resolve",
                "--data",
                plant.data,
                *"PQ",
                "--taken",
                "after",
                "--key",
                "r",
                "--by",
                "ana",
                "--text",
                "asked",
            )
            found += [agreed(plant, part)["status"] for part in "PQ"]
        return found


dated, undated = statuses(True), statuses(False)
verdict(
    (dated, undated) == (["released"] * 2, ["contested"] * 2 + ["released"] * 2),
    f"after the repeat, P and Q read {dated} with dates, and {undated} with none",
)
