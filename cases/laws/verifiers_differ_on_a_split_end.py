"""Both verifiers give the same bytes for any export that they take (A8, B10). Rank 2: it takes a plant that lies.

The export has three copies of one `end-recall`, under one order id, which list different recalls. So it counts as a recall.
The copies also differ in their text, which no verifier can rule out for an order that says it touches several lanes.

Right: both give the least gauge and text, as for the copies of a `recall`. Wrong: Python takes those of the first copy
that differs, and Rust the least of all that differ from the first, each in its own order of folding. With CONTROL=1 the copies have one text.

It needs the verifier's own dependencies in this Python, since it writes the export with the helpers of the verifier's tests.
"""

# expect: fail
# run: by hand

import importlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import twin
from outcome import finish

VERIFIER = Path(__file__).parents[2] / "verifier"
sys.path.insert(0, str(VERIFIER))
sketches = importlib.import_module("tests.sketches")
LANE = "twinlaw/recalls"

faults = []
with tempfile.TemporaryDirectory() as folder:
    file = Path(folder, "recalls.export")
    for texts in itertools.product("a" if os.environ.get("CONTROL") else "abc", repeat=3):
        sketch = sketches.Sketch(3)
        for number, text in enumerate(texts):
            recall = sketch.order(LANE, [[10, "G", f"recall {number}"]], [[7]], parents=())
            outcome, parents = [8, [sketches.effect(recall)]], (recall.last.position,)
            sketch.order(LANE, [[11, "G", text]], [outcome], shared=[sketches.ORDER, [0]], parents=parents)
        file.write_bytes(sketch.to_bytes(LANE))
        command = [sys.executable, "-m", "twinlaw_verifier", file]
        readings = [twin.cli("replay", file), subprocess.run(command, cwd=VERIFIER, capture_output=True, check=True)]
        rust, python = (
            [it["text"] for it in json.loads(done.stdout)["recalls"] if not it["ended"]] for done in readings
        )
        if rust != python:
            faults.append(f"of {''.join(texts)}, Rust shows {rust} and Python {python}")
finish(faults[:3], "the two agree")
