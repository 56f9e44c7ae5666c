"""`status --wait SECONDS` waits "up to this long", and then fails with exit code 1.

The node is paused, as a frozen machine's or a stuck process would be, and a start-up script asks `status --wait 2`.

Right: the command ends with 1 within 20 s. With CONTROL=1 the node is killed instead.
"""

# expect: fail

import os
import signal
import subprocess
import sys

sys.dont_write_bytecode = True

import nodes
import outcome
import twin

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    plant.kill() if os.environ.get("CONTROL") == "1" else nodes.tell([plant], signal.SIGSTOP)
    try:
        done = subprocess.run(
            [twin.binary(), "status", "--data", plant.data, "--wait", "2"], capture_output=True, timeout=20, check=False
        )
    except subprocess.TimeoutExpired:
        outcome.verdict(False, "status --wait 2 is still waiting after 20 s")
    outcome.verdict(done.returncode == 1, f"status --wait 2 exits with {done.returncode}")
