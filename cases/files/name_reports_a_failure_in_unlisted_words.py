"""A description, lot or other name that reports a failure in words that are on no list passes unnoticed.

Only English tells such a text from an ordinary name. Each file has a value in tolerance,
and a text such as `thread torn` as its description, lot or operation. Each loads, the text is only kept as a field, and
the part is released.

Right: each file is refused, or its part is not released. With CONTROL=1 the text is `thread damaged`.
"""

# expect: limit

from _bench import CONTROL, record

import sheets
import twin

TABLE = "Serial,Char,Value,{}\n{{part}},C1,10.00,{{text}}\n"
FILES = [
    ("description.csv", TABLE.format("Description"), "thread torn"),
    ("lot.csv", TABLE.format("Lot"), "4711 mix-up with mild steel"),
    ("operation.csv", "Operation: {text}\nSerial,Char,Value\n{part},C1,10.00\n", "drill snapped off in bore"),
    ("title.csv", "{text} Report\nSerial,Char,Value\n{part},C1,10.00\n", "Misfit"),
    ("description.dfq", "K0100 1\nK2001/1 C1\nK2002/1 {text}\nK0001/1 10.00\nK0014/1 {part}\n", "deep gouge in bore"),
]


def case(shop: sheets.Shop) -> None:
    released = []
    for number, (name, form, text) in enumerate(FILES):
        part = f"P{number}"
        shop.order(twin.plan(part))
        record(shop, name, form.format(part=part, text="thread damaged" if CONTROL else text))
        if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
            released.append(f"{name} says {text!r}")
    sheets.expect(not released, f"parts are released, although {', '.join(released)}")


sheets.run(case)
