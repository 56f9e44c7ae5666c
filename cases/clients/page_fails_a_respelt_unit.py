"""The page of a released part shows a good value in red, as "Wrong unit".

Promises K25 and L4, rank 2. The plan has `deg`, and the value has `°`. Laws 3 take them for one unit, but the page compares their text.

Right: no row is red. With CONTROL=1 the value has `deg` too.

It needs Chromium, and `npm ci` in crates/node/web.
"""

# expect: fail
# run: by hand

import json
import os
import subprocess
from pathlib import Path

from _bench import CONTROL

import sheets
import twin

LOOK = """
import { giveToken, launch, settled } from "./tests/site.js";
const browser = await launch();
const page = await browser.newPage();
await page.goto(process.env.PAGE);
await giveToken(page, process.env.PAGE_TOKEN);
await settled(page);
console.log(JSON.stringify(await page.locator(".state .bad").allInnerTexts()));
await browser.close();
"""


def case(shop: sheets.Shop) -> None:
    line = {"characteristic": "C1", "lower": "44", "upper": "46", "unit": "deg"}
    shop.order(twin.plan("P") | {"characteristics": [line]})
    shop.tablet.record([twin.measure("P", "C1", "45.0") | {"unit": "deg" if CONTROL else "°"}])
    shop.sync()
    shop.release("P")
    shown = subprocess.run(
        ["node", "--input-type=module", "--eval", LOOK],
        cwd=Path(__file__).parents[2] / "crates/node/web",
        env=os.environ | {"PAGE": f"http://{shop.plant.api}/#part=P", "PAGE_TOKEN": shop.plant.token()},
        stdout=subprocess.PIPE,
        check=True,
    )
    red = json.loads(shown.stdout)
    sheets.expect(not red, f"P is released, and its page has {red} in red")


sheets.run(case)
