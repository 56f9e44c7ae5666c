"""A plant's file has all that the plant has saved, or `send` says what it leaves out (O17, C17, C21; rank 1).

A tablet fetches a part at the main plant, records a crack, and syncs at a site with no link. That plant saves the shift, and defers it,
since it lacks the main plant's order. The tablet's `unsent` falls to 0. The site's file is carried to the main plant, which has that order.

Right: the main plant has the crack, or a command fails or warns. Wrong: `send` and `receive` succeed in silence, and the main plant
releases the part. With CONTROL=1 the site has had the main plant's file first, so the shift is not deferred.
"""

# expect: fail

from _tools import CONTROL, text

import twin
from entries import release, revise
from outcome import attempt, given, said, verdict

with twin.fleet() as fleet:
    main, site, tablet, file = fleet.plants(1)[0], fleet.lone_plant(), fleet.tablet(), fleet.root / "history.suffix"
    main.order(revise("P"))
    tablet.follow("P")
    tablet.sync(main)
    if CONTROL:
        twin.cli("send", "--data", main.data, "--output", file)
        twin.cli("receive", "--data", site.data, file)
    tablet.record([twin.measure("P", "C1", "11")])
    attempt(lambda: tablet.sync(site))
    given(tablet.status()["unsent"] == 0, "the site has not saved the shift")
    sent = twin.cli("send", "--data", site.data, "--output", file, check=False)
    received = twin.cli("receive", "--data", main.data, file, check=False)
    told = any(done.returncode or b"warning" in done.stderr for done in (sent, received))
    answer = said(attempt(lambda: main.order(release("P"))))
    verdict(told or answer != "accepted", f"send: {text(sent)}; receive: {text(received)}; the release is {answer}")
