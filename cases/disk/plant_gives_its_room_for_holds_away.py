"""Another program keeps filling a plant's disk, as a runaway log does.

Right: the plant takes 400 holds, since it gives up only the room that each needs. With CONTROL=1 the other program writes only once.
It needs the right to mount.
"""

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
