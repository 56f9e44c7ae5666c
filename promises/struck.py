"""Parts whose value from a file is voided, and that get a second value which may or may not be a retest."""

import itertools
import random
from collections.abc import Callable
from datetime import UTC, datetime

import clients
import watchers
from calls import order
from loads import load_file
from nodes import Fleet, Node, now
from parts import STRUCK, STRUCK_HOLD, revise
from record import Json

SECOND_VALUES = ("undated", "undated", "earlier", "later", "again", "typed", "refused", "failing")


def load(tablet: Node, rng: random.Random, part: str, value: str, at: float | None = None, **more: object) -> list[str]:
    """Loads one row under a new name, and gives the ids that were saved."""
    time = datetime.fromtimestamp(at, UTC).strftime(",%Y-%m-%dT%H:%M:%SZ") if at else ""
    text = f"part,characteristic,value{',timestamp' * bool(at)}\n{part},C1,{value}{time}\n"
    return list(load_file(tablet, rng, part, text, **more)["ids"])


def measure_again(fleet: Fleet, rng: random.Random, part: str, first: Node, plant: Node) -> None:
    """A tablet that holds the first value refuses an undated second one, and flags it. The plan fails 12."""
    kind, tablet = rng.choice(SECOND_VALUES), rng.choice([it for it in fleet.tablets if it is not first])
    match kind:
        case "typed":
            value: Json = {"kind": "measure", "part": part, "characteristic": "C1", "value": "10.2"}
            clients.record(fleet, tablet, rng, f"typed.{rng.getrandbits(48):x}", 0, [value], is_plain=True)
        case "again":
            (tablet := fleet.tablets[4]).sync(plant, 2)  # It follows everything.
            load(tablet, rng, part, "10.3", mode="again")
        case "failing":
            load(tablet, rng, part, "12")
        case "refused":
            load(tablet := first, rng, part, stated := rng.choice(["10.4", "12"]))
            if rng.random() < 0.3:
                load(tablet, rng, part, stated, mode="again")
        case _:
            at = {"earlier": now() - 60, "later": now() + 3}.get(kind)
            load(tablet, rng, part, f"10.{rng.randrange(10**5, 10**6)}" if at else "10.1", at)
    tablet.sync(plant, 2)


def strike(fleet: Fleet, rng: random.Random, part: str) -> None:
    """The release, the void and the second value come in any order, and most of them at one plant."""
    home, tablet, keys = rng.choice(fleet.plants), rng.choice(fleet.tablets), (f"{part}-{n}" for n in itertools.count())

    def plant() -> Node:
        return home if rng.random() < 0.75 else rng.choice(fleet.plants)

    def give(step: Json) -> None:
        order(plant(), next(keys), [step | {"part": part}], seconds=2, allow_stale=True)

    if not order(home, part, [revise(part, "B")], seconds=2)["answer"] or not (ids := load(tablet, rng, part, "10.1")):
        return
    tablet.sync(home, 2)
    acts: list[Callable[[], None]] = [
        lambda: give({"kind": "release"}),
        lambda: give({"kind": "void", "measurements": ids, "text": "wrong"}),
        lambda: measure_again(fleet, rng, part, tablet, plant()),
    ]
    rng.shuffle(acts)
    for act in acts:
        act()
    if rng.random() < 0.5:
        watchers.exported(plant(), part)
    if rng.random() < 0.3:
        give({"kind": "release"})
        if rng.random() < 0.5:
            give({"kind": "lift", "hold": STRUCK_HOLD})
        else:
            measure_again(fleet, rng, part, tablet, plant())
        give({"kind": "release"})
    # A failing value keeps the part from reading released, and so from the hold, only until it is accepted.
    for finding in (plant().reading(part)[1] or {"open_findings": []})["open_findings"]:
        give({"kind": "dispose", "finding": finding["id"], "verdict": "use-as-is"})


def struck_parts(fleet: Fleet, rng: random.Random) -> None:
    for n in itertools.takewhile(lambda _: not fleet.stopping.wait(0.3), itertools.count()):
        strike(fleet, rng, f"{STRUCK}{n:04}")
