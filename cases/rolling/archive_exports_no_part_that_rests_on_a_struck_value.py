"""A plant of cb3e7c20 releases a part on the spare copy of a voided value, archives that, and is lost.

Right: the present `archive export` refuses the part, and gives it with `--as-held`. With CONTROL=1 no value is voided, and both work.
"""

# needs: earlier releases
# run: rolling

import contextlib
import os

from _rolling import OLD

import twin
from entries import ballast, release
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"

with contextlib.ExitStack() as stack:
    with OLD.running():
        fleet = stack.enter_context(twin.fleet())
        share, file = fleet.root / "share", fleet.root / "a.csv"
        share.mkdir()
        options = ["--start-alone", "--disk-budget", "32MiB", "--archive", str(share)]
        plant = fleet.enrol("plant").start(options=options)
        file.write_text("Serial,Char,Value\nP,C1,10.01\n")
        for tablet in (fleet.tablet(), fleet.tablet()):
            twin.cli("record", "--data", tablet.data, file)
            tablet.sync(plant)
        if not CONTROL:
            first = next(it["id"] for it in plant.trail("P") if it["kind"] == "measure")
            plant.order({"kind": "void", "part": "P", "measurements": [first], "text": "bad setup"})
        given(plant.order(twin.plan("P"), release("P"))["verdict"] == "accepted", "P is not released")
        tablet.record(ballast("FILLER", 1 << 20))
        tablet.sync(plant)

    def exports(part: str, *options: str) -> bool:
        words = ["archive", "export", "--archive", share, "--data", plant.data, "--output", "-", part, *options]
        return twin.cli(*words, check=False).returncode == 0

    twin.until(lambda: exports("FILLER"), "the archive has the era", 120)
    plant.kill()
    done = [exports("P"), exports("P", "--as-held")]
    verdict(done == [CONTROL, True], f"without and with --as-held, the export is made: {done}")
