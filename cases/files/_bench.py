"""Shared by the cases of inspection files: a shop whose files are written as the case goes."""

import os
import time

import twin
from outcome import given
from sheets import Shop, command

CONTROL = os.environ.get("CONTROL") == "1"


def record(shop: Shop, name: str, text: str, *options: str) -> str | None:
    """Writes the file and records it. Returns the refusal if there is one."""
    file = shop.fleet.root / name
    file.write_text(text)
    return shop.record(str(file), *options)


def load(shop: Shop, name: str, text: str, *options: str) -> None:
    """As `record`, for a file that the scenario needs."""
    refused = record(shop, name, text, *options)
    given(not refused, f"{name} is refused: {refused}")


def values(shop: Shop, part: str) -> list[twin.Json]:
    return [entry for entry in shop.plant.trail(part) if entry["kind"] == "measure"]


def recall_and_end(shop: Shop, gauge: str) -> str:
    """Recalls the gauge, ends the recall and tells the tablet. Returns a time after all that."""
    for key, *options in [("recall",), ("end", "--end")]:
        command(
            "recall", "--data", shop.plant.data, "--gauge", gauge, "--key", key, "--by", "q", "--text", "t", *options
        )
    shop.sync()
    time.sleep(2)
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
