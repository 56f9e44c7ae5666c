"""Shared by the cases about files and recalls."""

import uuid

import sheets


def file(shop: sheets.Shop, text: str) -> str:
    path = shop.fleet.root / f"{uuid.uuid4().hex[:8]}.csv"
    path.write_text(text, encoding="utf-8")
    return str(path)


def recall_and_end(shop: sheets.Shop, gauge: str) -> None:
    for end in ([], ["--end"]):
        names = ("--gauge", gauge, "--key", uuid.uuid4().hex, "--by", "quality-1", "--text", "out of calibration")
        sheets.command("recall", "--data", shop.plant.data, *names, *end)
    shop.sync()


def plan(shop: sheets.Shop, part: str) -> None:
    shop.order(
        {
            "kind": "revise",
            "part": part,
            "revision": "A",
            "characteristics": [{"characteristic": "C1", "lower": "9.9", "upper": "10.1"}],
        }
    )


def is_released(shop: sheets.Shop, part: str) -> bool:
    shop.plant.order({"kind": "release", "part": part})
    return shop.status(part) == "released"
