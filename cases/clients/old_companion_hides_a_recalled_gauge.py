"""A value outlives the recall of its second gauge, if the part has an older value with two gauges.

Promises K14, L16, L17 and L24, rank 1. A QIF device with a name and a serial number is two gauges, and the serial gets the
sample `gauge 2`. The part is measured on one machine. That value is then withdrawn, or its machine is recalled, or a
rework makes it obsolete. The part is measured again on another machine, which is recalled by its serial number. The old
value's `gauge 2` replaces the voided one, so the part stays released on a value from a recalled machine.

Right: no part reads released. With CONTROL=1 the second machine is recalled by its name.
"""

import time

from _bench import CONTROL, load, values
from _qif import characteristic, device, document, results

import sheets
import twin


def inspect(shop: sheets.Shop, part: str, machine: str, value: str) -> None:
    gauge = device(f"<Name>CMM-{machine}</Name><SerialNumber>5301{machine}</SerialNumber>")
    time.sleep(1.1)
    now = time.strftime("<TimeStamp>%Y-%m-%dT%H:%M:%SZ</TimeStamp>", time.gmtime())
    item = f"{now}<CharacteristicItemId>3</CharacteristicItemId>"
    load(shop, f"{machine}.qif", document(gauge, characteristic(), results(part, value, item=item)))


def recall(shop: sheets.Shop, gauge: str) -> None:
    sheets.command("recall", "--data", shop.plant.data, "--gauge", gauge, "--key", gauge, "--by", "q", "--text", "t")
    shop.sync()


def case(shop: sheets.Shop) -> None:
    parts = ["reworked", "withdrawn", "recalled-twice"]
    for number, part in enumerate(parts):
        old, new = f"{number}1", f"{number}2"
        shop.order(twin.plan(part))
        inspect(shop, part, old, "10.01")
        if part == "reworked":
            shop.tablet.record([{"kind": "flag", "part": part, "code": "burr", "text": "t", "characteristic": "C1"}])
            shop.sync()
            shop.rework(part)
        elif part == "withdrawn":
            target = values(shop, part)[-1]["id"]
            shop.tablet.record([{"kind": "correct", "part": part, "target": target, "text": "another piece"}])
        else:
            recall(shop, f"CMM-{old}")
        inspect(shop, part, new, "10.02")
        shop.release(part)
        recall(shop, f"CMM-{new}" if CONTROL else f"5301{new}")
    wrong = [part for part in parts if shop.status(part) == "released"]
    sheets.expect(not wrong, f"with their only valid value from a recalled machine, these read released: {wrong}")


sheets.run(case)
