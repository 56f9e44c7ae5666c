"""A wiped tablet loads its sheet again, in which a value has a least and a greatest reading. It then corrects the greatest.

Right: the corrected row's three values count. With CONTROL=1 there is no wipe.
"""

from _reloads import record, sync_and_wipe

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "sheet.csv"
    file.write_text("Serial,Characteristic,Value,Min,Max,Lower,Upper\nP,C1,10.01,9.99,10.02,9.95,10.05\n")
    record(tablet, plant, file)
    sync_and_wipe(tablet, plant)
    record(tablet, plant, file)
    file.write_text(file.read_text().replace("10.02", "10.04"))
    record(tablet, plant, file, "--replace")
    tablet.sync(plant)
    values = [(it["count"], it["max"]) for it in plant.reading("P")["measurements"].values()]
    verdict(values == [(3, "10.04")], f"the values that count are {values}")
