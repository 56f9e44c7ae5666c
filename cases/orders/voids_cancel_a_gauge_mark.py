"""A gauge's void strikes the values that did not see it, so a token that may only void makes no value count.

Gauge G-3 is voided on part P. A client whose token may only void then sends more voids of it, under keys that it has
chosen so that all their ids, combined by exclusive or, give the id of P's revision. A tablet that has been offline since
before the first void goes on measuring with G-3, and syncs.

Right: that value does not count, so P is not released. Under laws 1, which must stay as they are, nothing is asked.
With CONTROL=1 one of those voids is left out.
"""

# expect: fail

import json
import time
import urllib.request

from _common import CONTROL, keyed

import twin
from entries import release
from outcome import attempt, given, said, verdict

VOID = {"kind": "void", "part": "P", "gauge": "G-3", "text": "out of calibration"}


def effects(plant: twin.Node) -> dict[str, int]:
    return {line["key"]: int(line["steps"][0]["id"], 16) for line in plant.trail("P") if line["kind"] == "submission"}


def keys_for(goal: int, ids: dict[str, int]) -> list[str]:
    """The keys whose ids combine to the goal."""
    rows: dict[int, tuple[int, set[str]]] = {}

    def reduce(rest: int, keys: set[str]) -> tuple[int, set[str]]:
        while row := rows.get(rest.bit_length()):
            rest, keys = rest ^ row[0], keys ^ row[1]
        return rest, keys

    for key, number in ids.items():
        if (row := reduce(number, {key}))[0]:
            rows[row[0].bit_length()] = row
    rest, keys = reduce(goal, set())
    given(not rest, "some of the ids combine to the goal")
    return sorted(keys)


with twin.fleet() as fleet:
    plant, scratch, tablet = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet()
    keyed(plant, "plan", twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    keyed(plant, "first", VOID)
    # An effect's id follows from its order alone, so any plant tells it.
    for number in range(300):
        keyed(scratch, f"void-{number}", VOID)
    keys = keys_for(effects(plant)["first"] ^ effects(plant)["plan"], effects(scratch))[CONTROL:]

    token = twin.cli("token", "add", "--data", plant.data, "lab", "--may", "void").stdout.decode().split()[-1]
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    for key in keys:
        body = json.dumps({"key": key, "by": "quality-1", "steps": [VOID]}).encode()
        request = urllib.request.Request(f"http://{plant.api}/v1/orders", body, headers)
        answer = attempt(lambda: json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)))
        given(answer.get("http") != 401, "the token works")
    time.sleep(0.1)
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-3"}])
    tablet.sync(plant)
    answer = said(plant.order(release("P")))
    verdict(
        answer != "accepted",
        f"after {len(keys) + 1} voids of G-3, a release on a value that saw none of them is {answer}",
    )
