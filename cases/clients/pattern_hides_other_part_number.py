"""A file that names another part is refused, unless --rename is given.

The manual's own form, --part 'PN-48213/{serial}', is given a CSV and a DFQ file whose part number is PN-70001. Serial
numbers start again for each part number, so PN-48213/SN-1 exists too, has a plan, and was never measured.

Right: the file is refused, or its values go to another name than PN-48213's, or that part is flagged. So PN-48213's part is
not released. With CONTROL=1 the name is typed out in full, and the same files are refused.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

PLAN = "Characteristic,Lower,Upper\nC1,9.9,10.1\n"
FILES = {
    "SN-1": ("csv", "Part Number,Serial,Characteristic,Value\nPN-70001,SN-1,C1,10.02\n"),
    "SN-2": ("dfq", "K0100 1\nK1001/1 PN-70001\nK2001/1 C1\nK2110/1 9.9\nK2111/1 10.1\nK0001/1 10.02\nK0014/1 SN-2\n"),
}


def case(shop: sheets.Shop) -> None:
    faults = []
    for serial, (extension, text) in FILES.items():
        part = f"PN-48213/{serial}"
        shop.plan(part, _shop.file(shop, PLAN))
        shop.record(_shop.file(shop, text, extension), "--part", part if _shop.CONTROL else "PN-48213/{serial}")
        if _shop.is_released(shop, part):
            faults.append(f"{part} is released on a {extension} file of PN-70001")
    _shop.conclude(faults)


sheets.run(case)
