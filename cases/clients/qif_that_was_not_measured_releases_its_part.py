"""The values of a QIF inspection count, though its status is NOT_MEASURED.

Promise K15, rank 1. The inspection, the component and the measurement all say NOT_MEASURED, and the value is the nominal.
`record` takes that status for no status at all, gives no warning, and the part is released.

Right: the file is refused, or the part is flagged. With CONTROL=1 the status is SYSERROR.
"""

from _bench import CONTROL, record
from _qif import characteristic, document, results

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    word = "SYSERROR" if CONTROL else "NOT_MEASURED"
    status = f"<OtherCharacteristicStatus>{word}</OtherCharacteristicStatus>"
    shop.order(twin.plan("S1"))
    record(shop, "cmm.qif", document(characteristic(), results("S1", "10.000", status=status, overall=word)))
    shop.must_not_release("S1", f"its file says {word}")


sheets.run(case)
