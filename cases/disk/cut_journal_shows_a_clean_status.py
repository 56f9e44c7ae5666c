"""Another program cuts a running tablet's journal short. The tablet shows its status or takes a patch, and is then killed.

Right: a tablet with a clean status has all its patches at the next start, and `verify` passes. With CONTROL=1 nothing is cut.
"""

from itertools import product

from _disk import CONTROL

import twin
from outcome import given, verdict

with twin.fleet() as fleet:
    wrong = []
    for count, cut, goes_on in product((1, 400), ("all", "half", "earlier copy"), (False, True)):
        tablet = fleet.tablet()
        tablet.record([twin.measure("P", "C", "10")])
        (file,) = (tablet.data / "store").glob("journal.v*")
        earlier = file.read_bytes()
        for number in range(count):
            tablet.record([twin.measure("P", f"C{number}", "10")])
        written = file.read_bytes().rstrip(b"\0")
        given(written != earlier.rstrip(b"\0"), "the journal has not grown")
        if not CONTROL:
            file.write_bytes({"all": b"", "half": written[: len(written) // 2], "earlier copy": earlier}[cut])
        if goes_on:
            tablet.record([twin.measure("P", "LATER", "10")])
        problem = tablet.status()["disk_problem"]
        code = twin.cli("verify", "--data", tablet.data, check=False).returncode
        tablet.record([twin.measure("P", "LAST", "10")])
        tablet.kill()
        status = tablet.start().status()
        if problem or code or status["recovery"]["journal"] or status["unsent"] != count + 2 + goes_on:
            wrong.append(f"{cut}: {status['unsent']} of {count + 2 + goes_on} are left, and verify exits with {code}")
        tablet.kill()
    verdict(not wrong, "; ".join(wrong) or "every patch is kept")
