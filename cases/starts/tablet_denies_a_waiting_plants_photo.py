"""A confirmed photo comes back by its id, or the answer says to try again (K28, P8). Rank 3.

A plant loses its store, and starts again while it is cut off. A tablet that has it as its `--peer` is asked for a photo of a part on its
list. The plant itself answers 503 for that photo.

Right: the tablet does not answer 404. With CONTROL=1 the plant keeps its store.
"""

# expect: fail

import _starts
from _starts import CONTROL, Wires

import twin
from entries import has_photo, photo, photo_id
from nodes import wipe
from outcome import given, reply, verdict, within

with _starts.fleet() as fleet:
    wires = Wires(fleet)
    plants, writer, reader = wires.plants(4), fleet.tablet(), fleet.tablet()
    plant = plants[3]
    note, data = photo("P", 1000)
    writer.record([note])
    writer.sync(plants[0])
    twin.converge(plants)
    given(within(10, lambda: has_photo(plant, data)), "the photo has not spread")
    reader.follow("P")
    reader.sync(plant)
    reader.kill()

    plant.kill()
    if not CONTROL:
        wipe(plant)
    wires.split(plant)
    wires.start(plant, *plants, ready=False)
    reader.start(plant)
    given(within(10, lambda: plant.data.name in str(reader.status()["peers"])), "the tablet has no link")
    answer = reply(lambda: reader.call("GET", f"photo?id={photo_id(data)}"))
    verdict(not answer.startswith("404"), f"the tablet answered {answer}")
