"""A failing QIF or DFQ file goes to a new part, if its serial number is `N/A` or DFQ's 0 for none.

Promise K13, rank 1. A file with no serial is refused until `--part` names its piece, and so is a CSV file whose serial is
`N/A`. QIF and DFQ take the placeholder for a serial. `record` exits 0, the failure is saved under the part `N/A` or `0`, and
the real piece is released.

Right: each file is refused. With CONTROL=1 the serial is empty.
"""

from _bench import CONTROL, record
from _qif import characteristic, document, results

import sheets

DFQ = "K0100 1\nK1001 4821\nK2001/1 C1\nK2110/1 9.95\nK2111/1 10.05\nK0001/1 10.20\n"


def case(shop: sheets.Shop) -> None:
    none, zero = ("", "") if CONTROL else ("N/A", "0")
    files = {
        "cmm.qif": document(characteristic(), results(none, "10.20")),
        "part.dfq": f"K1014 {none}\n{DFQ}",
        "value.dfq": f"{DFQ}K0014/1 {zero}\n",
    }
    loaded = [name for name, text in files.items() if not record(shop, name, text)]
    sheets.expect(not loaded, f"these failures are saved under a placeholder: {', '.join(loaded)}")


sheets.run(case)
