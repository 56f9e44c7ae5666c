"""A plant has saved the site that another once stated to it, and its log has that plant's later declaration.

All plants are at west. While one is off, another moves to east, declares that, and the line to east fails. The first
returns, and catches up with its mates. It is sent `min_copies: 2`.

Right: 503 `too-few-copies`, as at its mates (sites.md). With CONTROL=1 it is switched off only after the move.
"""

import twin
from outcome import given, said, verdict, within
from splits import CONTROL, Net, fleet, hold, send

with fleet() as made:
    net = Net(made)
    *west, mover = net.plants(*["west"] * 5)
    mate, sleeper = west[0], west[-1]
    if not CONTROL:
        sleeper.kill()
    mover.kill()
    net.start(mover, mate, site="east")
    running = [mover, *(west if CONTROL else west[:-1])]
    given(within(30, lambda: all(send(it, hold("A")).get("sites") == 2 for it in running)), "east is no site")
    twin.converge(running)
    net.split(mover)
    given(within(30, lambda: said(send(mate, hold("B"), min_copies=2)) == "too-few-copies"), "the mate accepts")
    sleeper.kill()
    net.start(sleeper, mate, site="west")
    given(within(30, lambda: send(sleeper, hold("C")).get("copies", 0) > 1), "no keepers")
    twin.converge(west)
    answer = send(sleeper, hold("D"), min_copies=2)
    verdict(
        said(answer) == "too-few-copies",
        f"at a site that is cut off, min_copies: 2 is answered {said(answer)}, with sites: {answer.get('sites')}",
    )
