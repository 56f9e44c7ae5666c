"""Buckets that hang, fail, lie or forget cost time and nothing else (spec/archive.md).

Two plants drop their oldest parts into two buckets. While one bucket is bad, old parts read as ever, and the status shows the
trouble. While both are, an old part is refused, and holds and new parts still reach a tablet.
"""

import itertools
import json

import twin
from buckets import Buckets, Trouble
from entries import ballast, hold, release, revise
from outcome import attempt, verdict
from twin import Json, Node, need, until

TROUBLES: tuple[Trouble, ...] = ("hanging", "failing", "lying", "forgetting")

with twin.fleet() as fleet:
    buckets, numbers = Buckets(fleet.root), itertools.count()
    options = ["--archive", "s3://near", "--archive", "s3://far", "--disk-budget", "32MiB"]
    plants = a, b = [fleet.enrol("plant") for _ in range(2)]

    def archive(plant: Node) -> Json:
        return plant.status()["archive"]

    def ids(part: str) -> set[str]:
        return {entry["id"] for entry in a.trail(part)}

    def restart_with_no_cache() -> None:
        for plant in plants:
            plant.kill()
            for file in (plant.data / "store").glob("cache.*"):
                file.unlink()
        a.launch(b, options=options, env=buckets.env)
        b.launch(a, options=options, env=buckets.env)
        until(
            lambda: all(it.status()["ready"] and not archive(it)["stalled"] for it in plants), "the plants start", 120
        )
        # Only the name sets can say that.
        need(all(attempt(lambda: it.reading("none"))["http"] == 404 for it in plants), "an unknown part is known")

    def add_ballast(count: int) -> None:
        for _ in range(count):
            tablet.record(ballast(f"ballast-{next(numbers)}", 1 << 20))
            tablet.sync(a)

    restart_with_no_cache()
    tablet = fleet.tablet()
    for part in TROUBLES:
        a.order(revise(part), release(part))
        # So that no two share a page.
        add_ballast(1)
        until(lambda: archive(a)["unarchived_bytes"] < 1 << 19, "an era is made", 120)
    before, end = {part: ids(part) for part in TROUBLES}, a.status()["log_bytes"]
    add_ballast(20)
    until(lambda: all(archive(it)["floor_bytes"] >= end for it in plants), "the old parts are dropped", 180)
    until(lambda: all(archive(it)["store_bytes"] <= 16 << 20 for it in plants), "the plants end dropping", 180)
    buckets.round_trip_s["far"] = 0.05

    for trouble in TROUBLES:
        old, new = trouble, f"new-{trouble}"
        restart_with_no_cache()
        buckets.trouble = {"near": trouble, "far": trouble}
        need(attempt(lambda: a.reading(old)).get("code") == "archive-stalled", f"{trouble}: an old part is not refused")
        need("old history cannot be fetched" in archive(a)["stalled"], f"{trouble}: the status shows no stall")
        need(bool(archive(a)["bad_copies"]) == (trouble in ("lying", "forgetting")), f"{trouble}: {archive(a)}")
        need(all(b.order(hold(part))["verdict"] == "accepted" for part in (old, new)), f"{trouble}: a hold is refused")
        twin.converge(plants)
        tablet.follow(old, new)
        until(lambda: attempt(lambda: tablet.sync(a)) and tablet.reading(new)["status"] == "held", "the tablet hears")
        need(attempt(lambda: tablet.sync(a)).get("http") == 503, f"{trouble}: a sync that lacks a part succeeds")
        buckets.trouble = {"near": trouble}
        until(lambda: tablet.sync(a), "the tablet gets the old part")
        need(len({json.dumps(node.reading(old)) for node in (a, b, tablet)}) == 1, f"{trouble}: readings differ")
        need(a.reading(old)["holds"] and ids(old) > before[old], f"{trouble}: the hold or the old history is lost")
        if trouble in ("hanging", "failing"):
            until(lambda: [bool(it["problem"]) for it in archive(a)["places"]] == [True, False], "the status names it")
        buckets.trouble = {}

    buckets.trouble, era = {"near": "hanging"}, archive(a)["era"]
    for more in (1, 2):
        add_ballast(2)
        until(lambda: archive(a)["era"] >= era + more, "eras go on beside a hung bucket", 120)
verdict(True, "bad buckets cost only time")
