"""No plant releases a part on a gauge whose recall it holds.

A site with no link gets history in files. Part P has one value, from gauge G-3, as have 60,000 other parts. The main
plant recalls G-3 (first file), gets a note on P (second file), and then a new value by G-7, and voids P's old one (third
file). The second file is late, so the third is deferred. P's release is ordered while the site is still sweeping.

Right: the release is rejected or withheld, or the part reads released on a value of G-7.
Wrong: it is accepted on the value of G-3 alone, and P then becomes an escape.
With CONTROL=1 the third file is late too.
"""

# expect: fail

import json
from pathlib import Path

from _common import CONTROL, keyed, recall

import twin
from entries import release
from outcome import given, said, verdict, within


def value(part: str, gauge: str) -> twin.Json:
    return twin.measure(part, "C1", "10.00") | {"gauge": gauge}


with twin.fleet() as fleet:
    main, site, tablet = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet()
    frontiers: list[Path] = []

    def next_file() -> Path:
        """What the main plant has got since the last file."""
        frontier, file = (fleet.root / f"{len(frontiers)}.{ending}" for ending in ("json", "suffix"))
        twin.cli("frontier", "--data", main.data, "--output", frontier)
        twin.cli("send", "--data", main.data, "--output", file, *(["--after", frontiers[-1]] if frontiers else []))
        frontiers.append(frontier)
        return file

    def deliver(*patches: twin.Json) -> None:
        tablet.record(patches)
        tablet.sync(main)

    main.order(twin.plan("P"))
    deliver(value("P", "G-3"), *(value(f"A-{number}", "G-3") for number in range(60_000)))
    twin.cli("receive", "--data", site.data, next_file())
    recall(main, "G-3", "--no-wait")
    first = next_file()
    deliver({"kind": "note", "part": "P", "text": "to be measured again"})
    next_file()
    given(not main.reading("P")["voided_gauges"], "P's void comes after the second file")
    deliver(value("P", "G-7"))
    given(within(90, lambda: main.reading("P")["voided_gauges"]), "the main plant voids P's value")
    third = next_file()

    twin.cli("receive", "--data", site.data, first)
    if not CONTROL:
        twin.cli("receive", "--data", site.data, third, check=False)
    given(json.loads(site.call("GET", "recalls"))["recalls"], "the site holds the recall")
    answer = said(keyed(site, "release-P", release("P")))
    status, gauges = (
        site.reading("P")["status"],
        [line["gauge"] for line in site.trail("P") if line["kind"] == "measure"],
    )
    within(30, lambda: site.reading("P")["voided_gauges"])
    verdict(
        answer != "accepted" or "G-7" in gauges,
        f"with G-3 recalled the release is {answer}; P reads {status} with values by {gauges}, and after the sweep {site.reading('P')['status']}",
    )
