"""Shared by these cases: small Q-DAS files written on the spot, and the recall of a gauge."""

import os
import uuid

import sheets

CONTROL = os.environ.get("CONTROL") == "1"
BORE = ["K2001/1 C1", "K2101/1 10.00", "K2110/1 9.95", "K2111/1 10.05"]


def values(value: str, time: str = "", gauge: str = "") -> str:
    """One characteristic's share of a line of values. Fields that are empty at its end are left off."""
    return f"{value}\x140\x14{time}\x14\x14\x14\x14\x14\x14\x14{gauge}".rstrip("\x14")


def file(shop: sheets.Shop, *lines: str) -> str:
    path = shop.fleet.root / f"{uuid.uuid4().hex[:8]}.dfq"
    count = sum(line.startswith("K2001") for line in lines)
    path.write_bytes("".join(f"{line}\r\n" for line in (f"K0100 {count}", "K1001 PN-1", *lines)).encode())
    return str(path)


def recall(shop: sheets.Shop, gauge: str, *options: str) -> None:
    names = ("--gauge", gauge, "--key", uuid.uuid4().hex, "--by", "quality-1", "--text", "out of calibration")
    sheets.command("recall", "--data", shop.plant.data, *names, *options)


def is_released(shop: sheets.Shop, part: str) -> bool:
    """Asks for the part's release, and says whether it then reads as released."""
    shop.plant.order({"kind": "release", "part": part})
    return shop.status(part) == "released"


def conclude(faults: list[str]) -> None:
    sheets.expect(not faults, "; ".join(faults))
