"""Another program keeps filling a plant's disk, as a runaway log does. The plant frees its whole reserve at the first hold.

That program takes the room, and later holds are refused, though they need a small share of it. It is right to free only what each
hold needs (docs/operating.md: "A plant keeps 4 MiB of its disk for holds"). With CONTROL=1 the other program writes only once.
It needs the right to mount.
"""

# expect: fail

from _disk import CONTROL
from _small import fill, small_node

import twin
from entries import hold
from outcome import attempt, said, verdict

with twin.fleet() as fleet, small_node(fleet, "plant", "80m") as plant:
    plant.start()
    answers = []
    for number in range(400):
        if number == 0 or not CONTROL:
            fill(plant)
        answers.append(said(attempt(lambda: plant.order(hold(f"P-{number}")))))
    verdict(set(answers) == {"accepted"}, f"{answers.count('accepted')} of 400 holds were accepted")
