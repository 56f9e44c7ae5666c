"""A whole-history tablet has deferred three shifts of another, which each lack a tick. It syncs with the plant that has all.

Right: that sync succeeds. It is tried in up to 20 fleets. With CONTROL=1 the tablet has met no other.
"""

# run: last

import twin
from _commands import CONTROL
from entries import hold, photo
from outcome import reply, verdict

for number in range(1, 21):
    with twin.fleet() as fleet:
        plant, writer, whole = fleet.lone_plant(), fleet.tablet(), fleet.tablet()
        writer.follow("A")
        twin.cli("follow", "--data", whole.data, "--all")
        for shift in range(3):
            plant.order(hold("A", f"H-{shift}"))
            writer.sync(plant)
            writer.record([photo("A", 5000)[0]])
            if not CONTROL:
                reply(lambda: writer.sync(whole))
        whole.record([twin.measure("A", "C1", "10.00")])
        writer.sync(plant)
        if (answer := reply(lambda: whole.sync(plant))) != "200":
            verdict(False, f"sync {number} gets {answer}, and the next gets {reply(lambda: whole.sync(plant))}")
verdict(True, "each sync succeeds")
