"""A sync with nothing missing takes one round trip (P7, rank 3).

Only the simulator has shown this, in about one seed of several thousand. A change to what seeds draw deals them anew, and the
seed must then be found again. It needs `twinlaw-sim` beside the binary.

Right: the seed passes. Wrong: a sync that brings nothing takes three round trips. With CONTROL=1 it runs the seed before.
"""

# expect: fail at times
# run: by hand

import os
import subprocess
from pathlib import Path

from outcome import verdict

seed = 63002371 if os.environ.get("CONTROL") else 63002372
simulator = Path(os.environ["TWINLAW"]).with_name("twinlaw-sim")
run = subprocess.run([simulator, "--first", str(seed), "--seeds", "1"], capture_output=True, text=True, check=False)
verdict(run.returncode == 0, f"seed {seed}: {run.stdout.strip().splitlines()[-1]}")
