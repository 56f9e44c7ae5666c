"""A file that names another part number than --part is refused.

--part is typed out in full. Results of the dash number 4821-1 are given to a piece of 4821-12. A plan whose label says
PN-70001 is given to a piece of PN-48213.

Right: each file is refused, or loaded with a warning that names the file's part number. With CONTROL=1 both are results
of PN-70001.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets
import twin

TABLE = "Characteristic,Lower,Upper,Value\nC1,9.9,10.1,10.02\n"


def case(shop: sheets.Shop) -> None:
    record, plan = (
        ("record", "--data", shop.tablet.data),
        ("plan", "--revision", "A", "--key", "k", "--by", "quality-1"),
    )
    tries = [(record, "4821-1", "4821-12/SN-1"), (plan, "PN-70001", "PN-48213/SN-1")]
    faults = []
    for command, number, part in tries:
        command, number = (record, "PN-70001") if _shop.CONTROL else (command, number)
        file = _shop.file(shop, f"Part Number: {number}\nSerial: SN-1\n{TABLE}")
        done = twin.cli(*command, file, "--part", part, check=False)
        if not sheets.refusal(done, file) and number not in done.stderr.decode().replace(part, ""):
            faults.append(f"{command[0]} takes a file of {number} for {part}")
    _shop.conclude(faults)


sheets.run(case)
