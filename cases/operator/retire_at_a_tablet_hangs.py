"""A call that is made at the wrong kind of node gets an answer.

The operator runs `twinlaw retire` with a tablet's folder by mistake.

Right: the command ends within 30 s, for instance with `wrong-role`.
Wrong: it never ends.
CONTROL=1 gives a plant's folder.
"""

# expect: fail

import subprocess
import time

from _tools import CONTROL, text

import twin
from entries import hold
from nodes import mesh
from outcome import verdict

with twin.fleet() as fleet:
    (lyon, graz), tablet = mesh(fleet, 2), fleet.tablet()
    graz.order(hold("P"))
    tablet.follow("P")
    tablet.sync(lyon)
    graz.kill()
    time.sleep(1)
    command = [twin.binary(), "retire", "--data", (lyon if CONTROL else tablet).data, graz.data.name]
    try:
        done = subprocess.run(command, capture_output=True, check=False, timeout=30)
    except subprocess.TimeoutExpired:
        verdict(False, "`retire` at a tablet has no answer after 30 s")
    verdict(not CONTROL or not done.returncode, text(done))
