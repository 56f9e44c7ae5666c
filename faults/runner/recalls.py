"""Gauges that turn out to be wrong, while their values are on their way and their parts are being released."""

import itertools
import time

from .host import Host
from .plan import Json
from .plants import Clerks
from .tablets import record, sourced, sync

RECALLS = "twinlaw/recalls"
PLAN: Json = {"kind": "revise", "revision": "1", "characteristics": [{"characteristic": "C0", "upper": "50"}]}
"""A part with this plan can be released only on its one value."""


def recall_gauges(host: Host, clerks: Clerks) -> None:
    """Each gauge measures two parts. One is delivered before the recall, and the other whenever its tablet next syncs."""
    draw = host.shape.random(f"recalls/{host.record.session}")
    for number in itertools.count():
        if not host.loaded:
            return
        gauge = f"R{host.record.session}-{number}"
        parts = [f"recalled/{gauge}/{which}" for which in ("early", "late")]
        tablets, plant = draw.choices(host.tablets, k=2), draw.choice(host.plants)
        for part, tablet in zip(parts, tablets, strict=True):
            patch = {"kind": "measure", "part": part, "characteristic": "C0", "value": "25", "gauge": gauge}
            record(tablet, part, sourced(part, [patch]), again=False)
        sync(host, tablets[0], plant.name)
        if draw.random() < 0.5:
            clerks.new(plant, PLAN | {"part": parts[0]}, {"kind": "release", "part": parts[0]})
        step = {"kind": "recall", "part": RECALLS, "gauge": gauge, "text": "out of calibration"}
        clerks.new(plant, step)
        for attempt in range(6):
            time.sleep(draw.choice([0.02, 0.3, 1]))
            asked, part = draw.choice(host.plants), draw.choice(parts)
            asked.call("reading", {"part": RECALLS})
            clerks.new(asked, PLAN | {"part": part}, {"kind": "release", "part": part})
            if attempt == 2 and draw.random() < 0.5:
                clerks.new(asked, step | {"kind": "end-recall"})
