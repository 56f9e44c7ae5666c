"""A client whose calls have no key, and whose patches are equal to earlier ones down to their time and source."""

import itertools
import json
import random
from datetime import UTC, datetime

from nodes import Fleet, Node, now
from parts import EQUAL
from record import Json


def patches(part: str, at: str, value: str) -> list[Json]:
    count: Json = {"kind": "count", "counter": "cycles", "delta": 1}
    measure: Json = {"kind": "measure", "characteristic": "C1", "value": value, "lower": "9", "upper": "11"}
    return [patch | {"part": part, "at": at} for patch in (count, measure)]


def equal_patches(fleet: Fleet, tablet: Node, rng: random.Random) -> None:
    """The tablet follows none of these parts, so with a budget it lets go of them between calls."""
    at = datetime.fromtimestamp(now() - 60, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    for n in itertools.takewhile(lambda _: not fleet.stopping.wait(0.5), itertools.count()):
        part = f"{EQUAL}{tablet.name}/{rng.randrange(1 + n // 3):03}"
        sent = patches(part, at, rng.choice(["10.1", "10.2"]))
        body = "".join(json.dumps(patch) + "\n" for patch in sent).encode()
        stamp, answer = tablet.call("POST", "patches", body, Content_Type="application/x-ndjson")
        ids = json.loads(answer)["ids"] if stamp["code"] == 200 else None
        fleet.events.append(stamp | {"is": "equal", "part": part, "patches": sent, "ids": ids})
