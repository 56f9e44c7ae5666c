"""A part stays released on a recalled gauge, if a restored tablet recorded its value once more (P8).

A tablet loads a log whose value for P rests on G-1 and G-2, and delivers it. It is restored from an earlier backup, and loads the log
offline with `--again`, when it has grown by a row for P. So both lives have the value and its companion at the same heights. Both companions are
tied to the first of the two values, and the other has none. G-2 is then recalled.

Right: P is an escape, and a new release is rejected. Wrong: it stays released. With CONTROL=1 the tablet is not restored.
"""

from _repeats import CONTROL, agreed, backup, restore

import twin
from entries import release, require
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet, log = fleet.lone_plant(), fleet.tablet(), fleet.root / "log.csv"
    plant.order(require("P", ["C1", "C2"]))
    tablet.follow("P")
    tablet.sync(plant)
    copy = backup(tablet)
    log.write_text('Serial,Char,Value,Gauge\nP,C1,10.00,"G-1, G-2"\n')
    twin.cli("record", "--data", tablet.data, log)
    tablet.sync(plant)
    if not CONTROL:
        restore(tablet, copy)
    log.write_text(log.read_text() + "P,C2,10.01,G-1\n")
    twin.cli("record", "--data", tablet.data, log, *([] if CONTROL else ["--again"]))
    tablet.sync(plant)
    given(plant.order(release("P"))["verdict"] == "accepted", "it was not released")

    twin.cli("recall", "--data", plant.data, "--gauge", "G-2", "--key", "R-1", "--by", "quality-1", "--text", "worn")
    status = agreed(plant, "P")["status"]
    plant.order(require("P", ["C1", "C2"], "B"))
    answer = plant.order(release("P"))["verdict"]
    verdict((status, answer) == ("escape", "rejected"), f"under the recall P reads {status}, and a release is {answer}")
