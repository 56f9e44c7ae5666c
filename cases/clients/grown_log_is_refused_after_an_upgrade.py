"""An undated log with an old failure is refused after an upgrade, although it has only grown.

Promise K16, rank 2. The earlier release marked no key of the log's text, and loading the unchanged log again marks none either.

Right: the grown log loads. With CONTROL=1 the first load is by this release.
"""

# needs: earlier releases

import os

from _bench import CONTROL, load, record

import sheets

LOG = "Serial,Char,Result\nS1,leak,FAIL\n"
CURRENT = os.environ["TWINLAW"]


def case(shop: sheets.Shop) -> None:
    load(shop, "log.csv", LOG)
    os.environ["TWINLAW"] = CURRENT
    for node in (shop.plant, shop.tablet):
        node.kill()
        node.start()
    load(shop, "log.csv", LOG)
    refused = record(shop, "log.csv", LOG + "S2,leak,PASS\n")
    sheets.expect(not refused, f"a log that has only grown is refused: {refused}")


os.environ["TWINLAW"] = CURRENT if CONTROL else os.environ["TWINLAW_PREVIOUS"]
sheets.run(case)
