"""A failure in a file must not be saved where it stops nothing. No fault is needed.

Piece SN-1 of part number PN-7 passes its first inspection. A later file for that piece has a failing value, and names only the
part number. The fleet has no history under that name.

Right: the file is refused, since it does not say which piece it is of, or SN-1 is not released.
With CONTROL=1 the later file has the serial number too.
"""

# expect: fail

import os

import _recalled

import sheets


def case(shop: sheets.Shop) -> None:
    head, serial = "Characteristic,Value,Lower,Upper", "Serial Number: SN-1\n"
    _recalled.plan(shop, "SN-1")
    sheets.expect(
        not shop.record(_recalled.file(shop, f"Part Number: PN-7\n{serial}{head}\nC1,10.02,9.9,10.1\n")),
        "a sound file is refused",
    )
    serial = serial if os.environ.get("CONTROL") == "1" else ""
    if not shop.record(_recalled.file(shop, f"Part Number: PN-7\n{serial}{head}\nC1,10.31,9.9,10.1\n")):
        is_released = _recalled.is_released(shop, "SN-1")
        sheets.expect(
            not is_released,
            "the file loads with exit 0, its failure goes to a new part named PN-7, and SN-1 is released",
        )


sheets.run(case)
