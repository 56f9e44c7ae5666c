"""A recall misses a part whose QIF file names the gauge in three further places.

Promises K12, K14 and L16, rank 1. G-7 is named in its device's `Description`, in an attribute of that device, or as the only
device of the plan that the results refer to. Each file loads with no word of G-7, so its recall leaves the part released.

Right: each file is refused, or the recall makes its part an escape. With CONTROL=1 G-7 is the `Name` of the file's own device.
"""

from _bench import CONTROL, record
from _qif import characteristic, device, document, results

import sheets
import twin

NAMED = device("<Name>G-7</Name>")
DESCRIBED = device("<Name>Bore gauge</Name><Description>Bore gauge G-7</Description>")
LABELLED = device('<Name>Bore gauge</Name><Attributes n="1"><AttributeStr name="Gauge ID" value="G-7"/></Attributes>')
LINK = """<ExternalQIFReferences n="1"><ExternalQIFDocument id="30"><QPId>ab-2</QPId><URI>plan.qif</URI>
</ExternalQIFDocument></ExternalQIFReferences>"""
ITEM = '<CharacteristicItemId xId="3">30</CharacteristicItemId>'


def case(shop: sheets.Shop) -> None:
    (shop.fleet.root / "plan.qif").write_text(document(NAMED, characteristic(), qpid="ab-2"))
    files = {
        "described": document(NAMED if CONTROL else DESCRIBED, characteristic(), results("described")),
        "labelled": document(NAMED if CONTROL else LABELLED, characteristic(), results("labelled")),
        "planned": document(LINK, NAMED if CONTROL else "", results("planned", item=ITEM)),
    }
    for part, text in files.items():
        shop.order(twin.plan(part))
        if not record(shop, f"{part}.qif", text):
            shop.release(part)
    sheets.command("recall", "--data", shop.plant.data, "--gauge", "G-7", "--key", "r", "--by", "q", "--text", "t")
    missed = [part for part in files if shop.status(part) == "released"]
    sheets.expect(not missed, f"the recall of G-7 leaves these released: {', '.join(missed)}")


sheets.run(case)
