"""The folder of a tablet of each release comes under its disk budget, and nothing is lost or counted twice for that.

Each tablet reads a hold, saves a keyed count, a file and a photo, and then records more than its budget offline. It starts
under this build with `--disk-budget 4MiB`, while the plant at the second site is down. That plant then returns.

Right: the tablet keeps all and says why, and then comes under its budget while it takes patches. A restored backup of it
refuses to show the old part, knows the key and the file, and reads the part as the plant does once it follows it again.
"""

# needs: earlier releases

import base64
import json
import os
from collections.abc import Iterator

from _upgrade import restored, stop

import twin
from entries import has_photo, hold, photo
from nodes import status_of
from outcome import finish, given
from releases import earlier_release
from twin import Node

BUDGET = ["--disk-budget", "4MiB"]


def save_once(tablet: Node) -> bytes:
    """Gives what the command said of the file, if that was refused."""
    count, sheet = tablet.data.with_name("count.jsonl"), tablet.data.with_name("sheet.csv")
    if not count.exists():
        count.write_text(json.dumps({"kind": "count", "part": "old", "counter": "cycles", "delta": 1}) + "\n")
        sheet.write_text("part,characteristic,value,lower,upper\nold,C1,1.0,0,2\nold,C2,1.5,0,2\n")
    tablet.call("POST", "patches", count.read_bytes(), "application/x-ndjson", {"Idempotency-Key": "once"})
    done = twin.cli("record", "--data", tablet.data, sheet, check=False)
    return done.stderr if done.returncode else b""


def faults(release: str) -> Iterator[str]:
    with twin.fleet() as fleet:
        with earlier_release(release):
            (north, south), tablet = fleet.plants(2), fleet.tablet()
            north.order(hold("old"))
            tablet.follow("old")
            tablet.sync(north)
            given(not save_once(tablet), "the file is refused")
            note, picture = photo("old", 1 << 20)
            tablet.record([note])
            tablet.follow("kept")
            for shift in range(24):
                texts = (base64.b64encode(os.urandom(4_000)).decode() for _ in range(50))
                tablet.record({"kind": "note", "part": f"P{shift}", "text": text} for text in texts)
                tablet.sync(north)
            stop(tablet, north, south)
        north.start(options=["--site", "north"], ready=False)
        south.start(north, options=["--site", "south"])
        twin.until(lambda: north.status()["ready"], "the first plant is ready")
        twin.converge([north, south])
        stop(south)
        entries = north.reading("old")["entries"]
        tablet.start(options=BUDGET)
        given(tablet.status()["budget"]["over"], "the tablet is within its budget")
        twin.until(
            lambda: tablet.sync(north) and "two sites" in (tablet.status()["budget"]["over"] or ""), "it says why"
        )

        south.start(north, options=["--site", "south"])
        taken: list[str] = []

        def is_within() -> bool:
            taken.extend(tablet.record([{"kind": "note", "part": "kept", "text": "meanwhile"}]))
            tablet.sync(north)
            return not tablet.status()["budget"]["over"] and status_of(tablet, "old") == "deferred"

        twin.until(is_within, f"{release}: the tablet lets go of the old part", 300)
        twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup")
        stop(tablet)
        twin.cli("verify", "--data", tablet.data)
        tablet = restored(fleet, fleet.root / "backup", "restored").start(options=BUDGET)
        # An earlier release kept no record of its files, so such a file may be refused.
        if (refusal := save_once(tablet)) and (release == "TWINLAW" or b"disk budget" not in refusal):
            yield f"{release}: {refusal!r}"
        if status_of(tablet, "old") != "deferred":
            yield f"{release}: the old part reads {status_of(tablet, 'old')}"
        tablet.follow("old", "kept")
        tablet.sync(north)
        # A tablet that refuses the file lacks the part's plan, so it leaves a flag for each of the two values.
        flags = [it["code"] for it in north.trail("old") if it["kind"] == "flag"]
        if flags != ["refused-value"] * (2 if refusal else 0) or north.reading("old")["open_findings"]:
            yield f"{release}: the old part has a finding, or the wrong flags: {flags}"
        # The sync has brought those values back, so the tablet has withdrawn each flag.
        withdrawn = sorted(it["target"] for it in north.trail("old") if it["kind"] == "correct")
        if withdrawn != sorted(it["id"] for it in north.trail("old") if it["kind"] == "flag"):
            yield f"{release}: the flags were not each withdrawn once"
        expected = entries + len(flags) + len(withdrawn), len(taken)
        if (north.reading("old")["entries"], north.reading("kept")["entries"]) != expected:
            yield f"{release}: a patch is lost or counts twice"
        if any(tablet.reading_bytes(part) != north.reading_bytes(part) for part in ["old", "kept"]):
            yield f"{release}: the tablet does not read as the plant does"
        if north.status()["forks"] or not has_photo(south, picture):
            yield f"{release}: the tablet's chain has forked, or the second site lacks its photo"


finish(
    [
        fault
        for release in ["TWINLAW", "TWINLAW_OLD", "TWINLAW_PREVIOUS", "TWINLAW_LAST", "TWINLAW_FOURTH"]
        for fault in faults(release)
    ],
    "each tablet came under its budget, and lost nothing",
)
