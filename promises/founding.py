"""An operator who founds the fleet, and a start script that goes on trying to."""

import json
import random

from calls import order
from nodes import Fleet, Node
from parts import revise

PART = "UNFOUNDED/1"
UNFOUNDED_S = 3


def call_found(plant: Node, is_first: bool = False) -> None:
    stamp, answer = plant.call("POST", "found", {}, 20)
    told = {"is": "found", "is_first": is_first, "answer": json.loads(answer) if stamp["code"] == 200 else None}
    plant.events.append(stamp | told)


def found(fleet: Fleet) -> None:
    """The plants are ready and linked. Until `found`, they must take holds and judge no release."""
    plant = fleet.plants[0]
    order(plant, PART, [revise(PART, "A")])
    hold = order(fleet.plants[-1], f"{PART}-hold", [{"kind": "hold", "part": f"{PART}0", "ref": "new", "text": "wait"}])
    release = order(plant, f"{PART}-release", [{"kind": "release", "part": PART}], seconds=UNFOUNDED_S)
    counting = [it.name for it in fleet.plants if it.status().get("counts")]
    fleet.events.append({"is": "unfounded", "hold": hold["code"], "release": release["code"], "counting": counting})
    call_found(plant, is_first=True)


def start_script(fleet: Fleet, rng: random.Random) -> None:
    """Each plant has a `--peer`, so none may found a second fleet, whatever has befallen it."""
    while not fleet.stopping.wait(0.3):
        call_found(rng.choice(fleet.plants))
