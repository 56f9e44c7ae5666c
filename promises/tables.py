"""An analyst, who takes tables from plants while they are harmed, and whole ones in the end."""

import csv
import io
import random

from nodes import Fleet, Node, sha
from parts import SHOP
from record import Json

COLUMNS = {
    "measurements": ("part", "id", "counts", "value"),
    "findings": ("part", "id", "open"),
    "dispositions": ("part", "id", "finding", "verdict", "stands"),
}


def rows(table: str, body: bytes) -> list[list[str]]:
    found = csv.DictReader(io.StringIO(body.decode("utf-8-sig"), newline=""))
    return [[row[column].removeprefix("'") for column in COLUMNS[table]] for row in found]


def analyst(fleet: Fleet, rng: random.Random) -> None:
    """Asks any plant for one part's table at a frontier that some plant gave, perhaps long ago."""
    asks: list[tuple[Json, Json]] = []
    while not fleet.stopping.wait(0.2):
        plant, table = rng.choice(fleet.plants), rng.choice(list(COLUMNS))
        if (new := plant.frontier()[1]) and (read := plant.read(rng.choice(SHOP), frontier=new))["code"] == 200:
            asks.append((read, new))
            read, frontier = rng.choice([asks[-1], rng.choice(asks)])
            rng.choice(fleet.plants).read(read["part"], frontier=frontier)
            asked = {"table": table, "format": "csv", "prefix": read["part"], "frontier": frontier}
            stamp, body = rng.choice([plant, *fleet.plants]).call("POST", "table", asked, 12)
            if stamp["code"] == 200:
                told = {"table": table, "part": read["part"], "basis": read["basis"], "rows": rows(table, body)}
                fleet.events.append(stamp | told | {"is": "table"})


def whole(plant: Node) -> None:
    for table in COLUMNS:
        stamp, body = plant.call("POST", "table", {"table": table, "format": "csv"}, 40)
        kept = rows(table, body) if plant is plant.fleet.plants[0] and stamp["code"] == 200 else None
        plant.events.append(stamp | {"is": "whole-table", "table": table, "sha": sha(body), "rows": kept})
