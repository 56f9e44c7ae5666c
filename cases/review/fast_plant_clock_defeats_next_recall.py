"""After a recall ends, later values count and earlier ones stay void.

A plant's clock is a day fast for one moment, in which a recall of gauge G-3 is ended. From then on every clock is right. A tablet
measures the part again with G-3. The gauge is recalled a second time, that value is voided, and the release is rejected. The second
recall is ended, and nothing is measured again.

Right: the value stays void, and the release is not accepted. With CONTROL=1 the clock is never wrong.
"""

# expect: fail

import os

from _clock import Clock

import twin
from outcome import attempt, given, said, verdict

RELEASE = {"kind": "release", "part": "SN-1"}

with twin.fleet() as fleet:
    clock = Clock(fleet.root, "lyon")
    plant, tablet = fleet.enrol("plant").start(options=["--start-alone"], env=clock.env), fleet.tablet()
    plant.order(twin.plan("SN-1"))
    tablet.follow("SN-1")

    def measure() -> None:
        tablet.sync(plant)
        tablet.record([twin.measure("SN-1", "C1", "10.00") | {"gauge": "G-3"}])
        tablet.sync(plant)

    def recall(key: str, *options: str) -> int:
        words = ("--data", plant.data, "--gauge", "G-3", "--by", "ana", "--text", "calibration", "--key", key)
        return twin.cli("recall", *words, *options, check=False).returncode

    measure()
    given(recall("first") == 0, "no first recall")
    clock.set(0 if os.environ.get("CONTROL") == "1" else 86_400)
    if recall("first-end", "--end"):
        verdict(True, "the end is refused")
    clock.set(0)
    measure()
    given(
        recall("second") == 0 and said(plant.order(RELEASE)) == "rejected",
        "the second recall does not stop the release",
    )
    if recall("second-end", "--end"):
        verdict(True, "the second end is refused")
    answer = said(attempt(lambda: plant.order(RELEASE)))
    verdict(answer != "accepted", f"on a value from before the second recall, the release is {answer}")
