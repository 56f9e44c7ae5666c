"""A broken transfer resumes, and a sync gives the plant any entry that only the tablet has.

A tablet fetches about 1 MB of lanes from a plant that is then destroyed, and records a failure on top of them. It can
reach the surviving plant only over a link that breaks after every 256 kB. It syncs 60 times, which carries 15 MB.

Right: some sync succeeds, or at least the surviving plant ends up with all the lanes, and after the dead plant is
revoked it shows the failure. Wrong: each sync starts the lanes from their first byte, so the plant never gets them.

With CONTROL=1 the link does not break.
"""

# expect: fail

import os

from _flaky import FlakyRelay, noise, sync_until_done

import twin
from outcome import given, verdict, within

with twin.fleet() as fleet:
    doomed, survivor, tablet = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet()
    parts = [f"SN-{serial}" for serial in range(100)]
    for part in parts:
        doomed.order({"kind": "hold", "part": part, "ref": "H-1", "text": noise(10_000)})
    tablet.follow(*parts)
    tablet.sync(doomed)
    doomed.kill()
    tablet.record(twin.measure(part, "C1", "99") | {"verdict": "fail"} for part in parts)
    given(twin.kinds(tablet, parts[0], "measure"), "the tablet should show its own patch")
    twin.cli("revoke", fleet.root / "fleet", "--name", doomed.data.name, "--data", survivor.data, check=False)

    relay = FlakyRelay(survivor.address, None if os.environ.get("CONTROL") == "1" else 256 << 10)
    tries = sync_until_done(tablet, relay, 60)
    is_shown = within(10, lambda: twin.kinds(survivor, parts[0], "measure"))
    verdict(
        tries or is_shown,
        f"syncs until one succeeded: {tries or 'none of 60'}; {relay.bytes['up']} bytes went up for about 1 MB of lanes; "
        f"the plant shows the failure: {bool(is_shown)}",
    )
