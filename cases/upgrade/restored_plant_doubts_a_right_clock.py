"""A fleet's only plant is restored, and then voids good values for a clock that was never wrong (P8).

Under e3b2326 a gauge is recalled, and that is ended. P is measured again and released. The fleet is upgraded, and a second tablet measures
Q. The plant is restored from a backup that is older than the recall. That tablet syncs first, and a whole-history tablet then gives the
plant its orders back. So Q's value lies before the end in its log. It needs TWINLAW_PREVIOUS.

Right: P stays released, and Q can be released once the end is confirmed. With CONTROL=1 the whole-history tablet syncs first.
"""

# needs: earlier releases

import os
import shutil
import time

from _old_ends import outcome, resolve

import twin
from entries import release
from outcome import given, verdict, within
from releases import earlier_release


def value(part: str) -> twin.Json:
    return twin.measure(part, "C1", "10.00") | {"gauge": "G-3"}


with twin.fleet() as fleet:
    with earlier_release("TWINLAW_PREVIOUS"):
        plant, whole, other = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
        whole.call("PUT", "worklist", b'{"all": true}')
        plant.order(*map(twin.plan, "PQ"))
        whole.record([value("P")])
        whole.sync(plant)
        twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
        recall = ("recall", "--data", plant.data, "--gauge", "G-3", "--by", "quality-1", "--text", "worn")
        twin.cli(*recall, "--key", "R-1")
        twin.cli(*recall, "--key", "R-1-end", "--end")
        whole.sync(plant)
        time.sleep(2)
        whole.record([value("P")])
        whole.sync(plant)
        given(plant.order(release("P"))["verdict"] == "accepted", "P is not released")
    for node in fleet.nodes:
        node.kill()
        node.start()
    whole.sync(plant)
    other.record([value("Q")])
    given(plant.reading("P")["status"] == "released", "the upgrade changes P")

    plant.kill()
    shutil.rmtree(plant.data)
    twin.cli("restore", fleet.root / "backup", "--data", plant.data)
    plant.start().found(force=True)
    for tablet in [whole, other] if os.environ.get("CONTROL") == "1" else [other, whole]:
        tablet.sync(plant)
    within(5, lambda: plant.reading("P")["status"] != "released")
    found = [plant.reading("P")["status"], outcome(plant, "Q")]
    resolve(plant)
    found.append(outcome(plant, "Q"))
    verdict(found == ["released", "recall-in-doubt", "accepted"], f"P, Q, and Q after the resolve: {found}")
