"""A whole-history tablet takes a shift with a photo from another. That one attaches the photo again, and delivers both.

Right: nothing is unsent at the first after its sync with the plant. With CONTROL=1 the second shift has no photo.
"""

# expect: fail

from _tools import CONTROL

import twin
from entries import photo
from outcome import verdict, within

with twin.fleet() as fleet:
    (plant,), writer, whole = fleet.plants(1), fleet.tablet(), fleet.tablet()
    twin.cli("follow", "--data", whole.data, "--all")
    note, _ = photo("A", 300)
    writer.record([note])
    whole.sync(writer)
    writer.record([twin.measure("B", "C1", "10.00") if CONTROL else note | {"part": "B"}])
    writer.sync(plant)
    whole.sync(plant)
    verdict(within(5, lambda: not whole.status()["unsent"]), f"{whole.status()['unsent']} unsent after a good sync")
