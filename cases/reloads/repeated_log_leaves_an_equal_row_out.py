"""A part is tested twice. The second log then gains a row with the first test's value, and `only-new` leaves that out. The
tablet is wiped, and the client repeats that call before the next sync.

Right: the count stays.
"""

from _reloads import call

import twin
from nodes import wipe
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()

    def load(mode: str, *rows: str) -> int:
        text = "\n".join(["part,characteristic,value", *rows, ""])
        call(tablet, plant, text, mode, key=mode)
        tablet.sync(plant)
        return int(plant.reading("P")["measurements"]["C1"]["count"])

    log = ["P,C1,10.01", "P,C1,10.02", "P,C1,10.01", "Q,C1,10.03"]
    load("plain", *log[:1])
    load("again", *log[:2])
    before = load("only-new", *log)
    wipe(tablet)
    tablet.start()
    after = load("only-new", *log)
    verdict(after == before, f"{before} values counted before the repeat, and {after} after it")
