"""An old or empty plant catches up before it answers.

A part is released. Its plant is backed up, and then acknowledges a hold on the part with `copies` of 2 or more. The
plant is restored from the backup while the other plants are out of reach, so it is not ready, and answers a reading
with 503 `catching-up`. A tablet that follows the part then syncs with that plant.

Right: the sync fails or waits until the plant has caught up, or it succeeds and the tablet shows the hold (the part reads `escape`).
Wrong: the sync succeeds, and the tablet reads `released`.

With CONTROL=1 the other plants stay in reach, and the tablet syncs once the restored plant is ready.
"""

# expect: fail

import os
import shutil
import signal
import threading

import twin
from entries import hold, release, revise
from nodes import mesh, status_of, tell
from outcome import attempt, given, verdict

with twin.fleet() as fleet:
    plants = home, *others = mesh(fleet, 4)
    home.order(revise("SN-1"))
    given(home.order(release("SN-1"))["verdict"] == "accepted", "the release should be accepted")
    backup = fleet.root / "backup"
    twin.cli("backup", "--data", home.data, "--output", backup)
    receipt = home.order(hold("SN-1"))
    given(receipt["verdict"] == "accepted" and receipt["copies"] >= 2, f"the hold should have copies: {receipt}")
    twin.converge(plants)
    tablet = fleet.tablet()
    tablet.follow("SN-1")

    home.kill()
    shutil.rmtree(home.data)
    twin.cli("restore", backup, "--data", home.data)
    is_control = os.environ.get("CONTROL") == "1"
    if not is_control:
        tell(others, signal.SIGSTOP)
    home.start(*others, ready=is_control)
    at_plant = status_of(home, "SN-1")
    given(is_control or at_plant == "catching-up", f"the restored plant should wait, but says {at_plant}")

    # A sync that waits for the plant is right too, so the others come back after a while.
    wake = threading.Timer(10, tell, (others, signal.SIGCONT))
    wake.start()
    synced = attempt(lambda: tablet.sync(home))
    on_tablet = status_of(tablet, "SN-1")
    wake.cancel()
    if "http" in synced:
        verdict(synced["http"] in (502, 503), f"the sync was refused: {synced['http']} {synced['detail']}")
    verdict(
        on_tablet == "escape",
        f"the plant answered a reading with {at_plant}; the sync with {synced['peer']} succeeded, and the tablet reads "
        f"{on_tablet} for a part whose hold that plant acknowledged with copies: {receipt['copies']}",
    )
