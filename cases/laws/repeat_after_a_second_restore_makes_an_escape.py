"""A keyed call that is repeated after a second restore of one backup must make no escape of a sound, released part.

P is reworked, and Q's gauge is voided. One keyed call measures both again, and both are released. The tablet came
from a backup that is older than those orders. That is restored once more, and the client repeats the call offline. The new copies saw
neither order.

Right: both parts stay released, since the second restore has the later birth. A snapshot of the disk gives no such sign. After one,
values with no `at` make the parts read `contested`, until one `resolve` makes them released.
"""

from datetime import UTC, datetime

from _repeats import agreed, backup, call, restore

import twin
from entries import release
from outcome import given, verdict


def statuses(is_dated: bool, is_snapshot: bool) -> list[str]:
    with twin.fleet() as fleet:
        plant, tablet = fleet.lone_plant(), fleet.tablet()
        plant.order(*map(twin.plan, "PQ"))
        tablet.follow(*"PQ")
        tablet.sync(plant)
        good = [twin.measure(part, "C1", "10.00") | {"gauge": "G"} for part in "PQ"]
        finding, _ = tablet.record([twin.measure("P", "C1", "11"), good[1]])
        tablet.sync(plant)
        copy, store = backup(tablet), tablet.data / "store"
        tablet.kill()
        snapshot = {file: file.read_bytes() for file in store.iterdir()}
        if is_snapshot:
            tablet.start()
        else:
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

        if is_snapshot:
            tablet.kill()
            for file in set(store.iterdir()) - snapshot.keys():
                file.unlink()
            for file, content in snapshot.items():
                if file.name != "lock":
                    file.write_bytes(content)
            tablet.start()
        else:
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


restored = statuses(True, False) + statuses(False, False)
dated, undated = statuses(True, True), statuses(False, True)
verdict(
    (restored + dated, undated) == (["released"] * 6, ["contested"] * 2 + ["released"] * 2),
    f"P and Q read {restored} after restores. After a snapshot, they read {dated} with dates, and {undated} with none",
)
