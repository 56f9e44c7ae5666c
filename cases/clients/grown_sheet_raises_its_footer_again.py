"""A sheet that has grown raises the flag of its footer again, although that was disposed of.

Promise K16, rank 2. docs/files.md says that only the new rows of a file that has grown are saved. A sheet has a note
below its table, which is flagged. The flag is disposed of and the part released. A row is added, which moves the note
down by a line, and the sheet is loaded again. The note becomes a second flag, and the good part reads as an escape.

Right: the part stays released. With CONTROL=1 the note stands above the table.
"""

from _bench import CONTROL, load

import sheets
import twin

NOTE = "Note: packed in the blue crate\n"


def sheet(rows: str) -> str:
    table = f"Char,LSL,USL,Value\n{rows}"
    return "Serial: P\n" + (NOTE + table if CONTROL else table + NOTE)


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"))
    load(shop, "p.csv", sheet("C1,9.95,10.05,10.01\n"))
    for finding in shop.plant.reading("P")["open_findings"]:
        shop.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "no-defect"})
    shop.release("P")
    load(shop, "p.csv", sheet("C1,9.95,10.05,10.01\nC2,4.9,5.1,5.02\n"))
    status, flags = shop.status("P"), twin.kinds(shop.plant, "P", "flag")
    sheets.expect(status == "released", f"P has {flags} flags for one note, and reads {status}")


sheets.run(case)
