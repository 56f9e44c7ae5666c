"""A page says so when its tablet is not getting what others write (spec/pages.md).

A tablet follows the released part P, and has its plant as --peer. P is put on hold at another plant. The tablet's own plant
restarts and waits to catch up, so it keeps the link open and serves nothing. The tablet's status has that as the link's `problem`.

Right: the page has a notice, as it does with no link. Wrong: P is green, "nothing is open against it", with no notice for as
long as the plant waits. A full disk at the tablet does the same. With CONTROL=1 the plant stays down.

It needs Chromium, and `npm ci` in crates/node/web. So `.ci/run` runs it with the pages.
"""

# run: by hand

import json
import os
import subprocess
from pathlib import Path

import twin
from entries import hold, release, revise
from nodes import mesh
from outcome import given, verdict, within

LOOK = """
import { giveToken, launch, settled } from "./tests/site.js";
const browser = await launch();
const page = await browser.newPage();
await page.goto(process.env.PAGE);
await giveToken(page, process.env.PAGE_TOKEN);
await settled(page);
await page.locator(".banner", { hasText: /\\S/ }).waitFor({ timeout: 60000 }).catch(() => {});
console.log(JSON.stringify([await page.locator(".heading .good").count(), await page.locator(".banner").innerText()]));
await browser.close();
"""

with twin.fleet() as fleet:
    plants = a, b, c = mesh(fleet, 3)
    a.order(revise("P"), release("P"))
    tablet = fleet.enrol("tablet").start(a)
    tablet.follow("P")
    tablet.sync(a)
    twin.converge(plants)
    a.kill()
    given(b.order(hold("P"))["verdict"] == "accepted", "P is held")
    b.kill()
    c.kill()
    if not os.environ.get("CONTROL"):
        a.start(b, c, ready=False)
        within(20, lambda: any(peer["connected"] and peer["problem"] for peer in tablet.status()["peers"]))
    shown = subprocess.run(
        ["node", "--input-type=module", "--eval", LOOK],
        cwd=Path(__file__).parents[2] / "crates/node/web",
        env=os.environ | {"PAGE": f"http://{tablet.api}/#part=P", "PAGE_TOKEN": tablet.token()},
        stdout=subprocess.PIPE,
        check=True,
    )
    green, notice = json.loads(shown.stdout)
    verdict(notice or not green, f"P is {'green' if green else 'not green'}, and the notice is {notice!r}")
