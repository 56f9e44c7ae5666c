"""Recalls and revocations of an earlier release hold after the upgrade.

A tablet is revoked at a seal below its last, and a replacement is enrolled. A hold that the revocation caused is lifted. Under
e3b2326, one gauge's recall is open and another's has ended, while a tablet has unsent values of both.
"""

# needs: earlier releases

import json
import time
from collections.abc import Iterator

import _upgrade
from _upgrade import PREVIOUS, Release, gauged, keyed_order, stop, succeeds, troubles, upgrade

import twin
from entries import release, require
from nodes import mesh, status_of
from outcome import given, reply, said, within


def recall(plant: twin.Node, gauge: str, key: str, *more: str) -> None:
    twin.cli("recall", "--data", plant.data, "--gauge", gauge, "--key", key, "--by", "ana", "--text", "drift", *more)


def recalls(fleet: twin.Fleet, plants: list[twin.Node]) -> Iterator[str]:
    parts = ["open", "open-unsent", "ended", "ended-unsent", "ended-anew"]
    with PREVIOUS.running():
        near, away = fleet.tablet(), fleet.tablet()
        plants[0].order(*(require(part, ["C1"]) for part in parts))
        for tablet in near, away:
            tablet.follow(*parts)
            tablet.sync(plants[0])
        near.record([gauged("open", "G-1"), gauged("ended", "G-2"), gauged("ended-anew", "G-2")])
        away.record([gauged("open-unsent", "G-1"), gauged("ended-unsent", "G-2")])
        near.sync(plants[0])
        recall(plants[0], "G-1", "R-1")
        recall(plants[0], "G-2", "R-2")
        recall(plants[0], "G-2", "R-2-end", "--end")
        near.sync(plants[0])
        near.record([gauged("ended-anew", "G-2")])
        near.sync(plants[0])
        given(said(plants[0].order(release("ended-anew"))) == "accepted", "a value after the end does not count")
        twin.converge(plants)
    upgrade(plants)
    stop(near, away)
    away.start().sync(plants[1])
    if (status := status_of(plants[1], "ended-anew")) != "released":
        yield f"a part that was measured after the end reads {status}"
    recall(plants[2], "G-2", "R-2-end", "--end")
    for part in parts[:4]:
        if (answer := said(plants[1].order(release(part)))) != "rejected":
            yield f"the release of {part} on a recalled value is {answer}"
    recall(plants[2], "G-1", "R-1-end", "--end")
    twin.converge(plants)
    if (answer := said(plants[1].order(release("open-unsent")))) != "rejected":
        yield f"after the end, the release on an old value is {answer}"
    near.start().sync(plants[1])
    near.record(gauged(part, "G-1" if "open" in part else "G-2") for part in parts[:4])
    near.sync(plants[1])
    for part in parts[:4]:
        if (answer := said(plants[1].order(release(part)))) != "accepted":
            yield f"the release of {part} on a new value is {answer}"
    listed = json.loads(plants[2].call("GET", "recalls"))["recalls"]
    if [bool(it["ended"]) for it in listed] != [True, True]:
        yield f"the recalls are {listed}"


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    parts = ["trusted", "untrusted", "lifted"]
    with earlier.running():
        plants, lost = mesh(fleet, 4), fleet.tablet()
        plants[0].order(*(require(part, ["C1"]) for part in parts))
        lost.follow(*parts)
        lost.sync(plants[0])
        _, target = lost.record([gauged("trusted", "G-0"), gauged("lifted", "G-0")])
        lost.sync(plants[0])
        chain = json.loads(plants[0].call("GET", f"chain?writer={lost.status()['writer']}"))
        fix = {"kind": "correct", "part": "lifted", "target": target, "value": "10.01", "text": "typo"}
        lost.record([gauged("untrusted", "G-0"), fix])
        lost.sync(plants[0])
        seal = chain["tips"][-1]["id"]
        twin.cli(
            "revoke", fleet.root / "fleet", "--name", lost.data.name, "--data", plants[0].data, "--last-seal", seal
        )
        given(within(20, lambda: status_of(plants[0], "lifted") == "held"), "the revocation held nothing")
        time.sleep(2)
        twin.converge(plants)
        (held,) = plants[0].reading("lifted")["holds"]
        plants[0].order({"kind": "lift", "part": "lifted", "hold": held["id"]})
        twin.converge(plants)
        before = _upgrade.readings(plants[0], parts)
    if earlier is PREVIOUS:
        yield from recalls(fleet, plants)
    else:
        upgrade(plants)
    stop(lost)
    lost.start().record([gauged("untrusted", "G-0")])
    if reply(lambda: lost.sync(plants[3])) == "200":
        yield "the revoked tablet syncs"
    yield from _upgrade.differences("a plant", before, _upgrade.readings(plants[3], parts, laws=str(earlier.laws)))
    answers = [said(keyed_order(plants[3], f"release-{part}", release(part))) for part in parts]
    if answers != ["accepted", "rejected", "accepted"]:
        yield f"the releases of {parts} are {answers}"
    other = fleet.tablet()
    other.record([gauged("other", "G-0")])
    other.sync(plants[0])
    yield from succeeds("revoke", fleet.root / "fleet", "--name", other.data.name, "--data", plants[0].data)
    for plant in plants:
        yield from succeeds("verify", "--data", plant.data)
        yield from troubles(plant)


_upgrade.check(scenario, "recalls and revocations hold after the upgrade")
