"""A tablet of cb3e7c20 comes back to a finalised fleet with 50,000 patches. It must deliver, and get plain holds and revocations.

A sync that cannot give it its whole list must fail, and name the part. That part has a stamp, which needs schema 6. A withdrawal
of stamps must still reach the tablet. A run of schema 6 needs the decree, and a run of schema 7 is refused.
"""

# needs: earlier releases
# run: rolling

import json
from collections.abc import Iterator

from _rolling import OLD, file_in_schema, finalise, receive, restart, sync

# isort: split
import _upgrade
from _upgrade import Release, count, told

import twin
from entries import hold, release, revise
from nodes import mesh, status_of
from outcome import attempt, given
from twin import Fleet, Json, Node

PATCHES, COUNTED = 50_000, [f"counted/{number}" for number in range(400)]


def fails_with(answer: Json, status: int, *words: str) -> bool:
    return answer.get("http") == status and all(word in answer["detail"] for word in words)


def knows_revoked(tablet: Node, revoked: Node) -> bool:
    return "revoked" in sync(revoked, tablet).get("detail", "")


def stamp(fleet: Fleet, plant: Node, part: str) -> None:
    badge, passphrase, data = fleet.root / "ana.badge", fleet.root / "passphrase", ("--data", plant.data)
    passphrase.write_text("correct horse")
    twin.cli("badge", badge, "--passphrase-file", passphrase)
    warrant = ("--person", "Ana", "--role", "inspector", "--until", "2100-01-01")
    twin.cli("grant", *data, badge, "--fleet", fleet.root / "fleet", *warrant)
    twin.cli("stamp", *data, "--badge", badge, "--role", "inspector", "--passphrase-file", passphrase, part)


def scenario(fleet: Fleet, _: Release) -> Iterator[str]:
    with OLD.running():
        plants = first, second = mesh(fleet, 2)
        old, grown, whole, lost, stolen = (fleet.tablet() for _ in range(5))
        first.order(*(step for part in ("plain", "stamped") for step in (revise(part), release(part))))
        old.follow("plain", "stamped")
        grown.follow("plain")
        twin.cli("follow", "--data", whole.data, "--all")
        for tablet in fleet.nodes[2:]:
            tablet.sync(first)
        old.record(count(COUNTED[number % 400]) for number in range(PATCHES // 2))
    for plant in plants:
        restart(plant, *plants)
    twin.converge(plants)
    later, unknown = file_in_schema(fleet, first, "tagged", 6), file_in_schema(fleet, first, "tagged", 7)
    if not fails_with(answer := receive(first, later), 503, "schema 6", "decree") or first.status()["shelved"]:
        yield f"before finalising, a run of schema 6 gets {answer}"
    needs = {"needs": {"release": ["inspector"], "dispose": [], "revise": ["engineer"]}}
    if not fails_with(answer := attempt(lambda: first.order(revise("plain") | needs)), 400, "finalised"):
        yield f"before finalising, a plan with needs gets {answer}"
    if "exit 0" not in (ended := finalise(fleet, first, "--despite-old-tablets")) or "no later hold" not in ended:
        yield f"finalising gives {ended}"
    if not fails_with(answer := receive(first, unknown), 422, "unknown schema 7"):
        yield f"a run of schema 7 gets {answer}"
    if "reads only schema 6" not in (
        ended := told(twin.cli("schema", fleet.root / "fleet", 7, "--data", first.data, check=False))
    ):
        yield f"`schema 7` gives {ended}"

    revoke = lambda it: twin.cli("revoke", fleet.root / "fleet", "--name", it.data.name, "--data", first.data)
    revoke(lost)
    first.order({"kind": "recall", "stamp": "ab" * 32, "text": "the badge is lost"})
    first.order(hold("plain"))
    for tablet in (old, whole):
        if "http" in (answer := sync(tablet, first)) or status_of(tablet, "plain") != "escape":
            yield f"{tablet.data.name} gets {answer}, and no plain hold"
        if not knows_revoked(tablet, lost):
            yield f"{tablet.data.name} lacks a revocation that follows the decree"

    given("http" not in (answer := receive(first, later)), f"after finalising, a run of schema 6 gets {answer}")
    stamp(fleet, first, "stamped")
    first.order(hold("stamped"), hold("plain", "H-2"))
    revoke(stolen)
    twin.converge(plants)
    old.record(count(COUNTED[number % 400]) for number in range(PATCHES // 2, PATCHES))
    whole.record([count("of the whole")])
    for plant in (second, first, second):
        if not fails_with(answer := sync(old, plant), 503, 'part "stamped"', "schema 6", "upgrade"):
            yield f"with a part that it cannot read, the old tablet gets {answer}"
        if "schema 6" not in (answer := sync(whole, plant)).get("detail", ""):
            yield f"the old tablet that follows everything gets {answer}"
    if len(old.reading("plain")["holds"]) != 1:
        yield "the old tablet shows half of an order"
    for tablet in (old, whole):
        if (unsent := tablet.status()["unsent"]) or not knows_revoked(tablet, stolen):
            yield f"{tablet.data.name} has {unsent} unsent, or lacks the revocation that follows the run of schema 6"
    listed = json.loads(first.call("GET", "builds"))["tablets"]
    refusals = {tablet["name"]: tablet["refusal"] for tablet in listed}
    if 'part "stamped"' not in str(refusals[old.data.name]):
        yield f"the plants list the old tablet's last refusal as {refusals[old.data.name]}"
    grown.follow("plain", "stamped")
    if not fails_with(answer := sync(grown, first), 503, 'part "stamped"') or len(grown.reading("plain")["holds"]) != 2:
        yield f"an old tablet that adds the part gets {answer}, or not the rest of its list"

    for tablet in (old, whole):
        if "http" in (answer := sync(restart(tablet), first)) or status_of(tablet, "stamped") != "escape":
            yield f"once upgraded, {tablet.data.name} gets {answer}"
        twin.converge(plants)
        if tablet.reading_bytes("stamped") != second.reading_bytes("stamped"):
            yield f"once upgraded, {tablet.data.name} reads otherwise than a plant"
    for plant in plants:
        counts = {plant.reading(part)["counters"]["cycles"] for part in COUNTED}
        if counts != {str(PATCHES // 400)} or plant.reading("of the whole")["counters"] != {"cycles": "1"}:
            yield f"{plant.data.name} counts {counts}"


_upgrade.check(
    scenario, "an old tablet delivers, gets plain holds and revocations, and is told what it cannot read", OLD
)
