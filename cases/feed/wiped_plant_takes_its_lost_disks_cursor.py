"""A plant's feed shows a release that only that plant has. The plant is wiped and leaps, and the follower goes on from its cursor.

The plant's floor has passed that cursor by then, so its log cannot show that the cursor is from another.

Right: the plant refuses the cursor, or its feed names the part again, since that is no longer released.
"""

import json
from urllib.parse import quote

import twin
from entries import ballast, release, revise
from nodes import wipe
from outcome import attempt, given, verdict

with twin.fleet() as fleet:
    shares = [fleet.root / name for name in ("east", "west")]
    for share in shares:
        share.mkdir()
    options = ["--disk-budget", "32MiB", *(word for share in shares for word in ("--archive", str(share)))]
    wiped, *others = plants = [fleet.enrol("plant") for _ in range(4)]
    for index, plant in enumerate(plants):
        plant.start(*plants[:index], ready=False, options=options)
    twin.until(lambda: all(plant.status()["counts"] for plant in plants), "the plants count")
    tablet = fleet.tablet()

    def drop_past(era: int) -> None:
        def has_dropped() -> bool:
            tablet.record(ballast("Q", 1 << 20))
            tablet.sync(others[0])
            return (others[0].status()["archive"]["floor_era"] or 0) > era

        twin.until(has_dropped, "a plant drops its history", 120)

    wiped.order(revise("P"))
    # The eras' directories merge, so the revision must lie well before the cursor. A new log's positions are soon passed.
    drop_past(64)
    wiped.kill()
    wipe(wiped)
    wiped.start(*others, options=options)
    twin.converge(plants)
    for plant in others:
        plant.kill()
    cursor = json.loads(wiped.call("GET", "changes?after=now"))["cursor"]
    order = {"key": "k", "by": "quality", "allow_stale": True, "steps": [release("P")]}
    wiped.call("POST", "orders", json.dumps(order).encode())
    page = json.loads(wiped.call("GET", f"changes?after={quote(cursor)}"))
    end_bytes = wiped.status()["archive"]["floor_bytes"] + wiped.status()["log_bytes"]
    given([it["status"] for it in page["changes"]] == ["released"], f"the feed gives {page}")
    wiped.kill()
    wipe(wiped)
    for plant in others:
        plant.start(*(it for it in others if it is not plant), ready=False, options=options)
    wiped.start(*others, options=options)
    while wiped.status()["archive"]["floor_bytes"] <= end_bytes:
        drop_past(others[0].status()["archive"]["floor_era"] + 2)
    given(wiped.reading("P")["status"] == "in-work", "the release is not lost")
    named, page["more"] = [], True
    while page.get("more"):
        page = attempt(lambda: json.loads(wiped.call("GET", f"changes?after={quote(page['cursor'])}")))
        named += [it["part"] for it in page.get("changes", [])]
    verdict(page.get("http") == 409 or "P" in named, f"the feed names {set(named)}, and ends with {page}")
