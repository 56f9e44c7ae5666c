"""A plant gets one order of 6 MB, which is within every limit: a release, and holds on 99,999 other parts.

The release is rejected for eight missing measurements. Their names, the order's key and its `by` have 1,024 bytes each. The plant
may answer or refuse the order. It must stay alive, and under 2 GiB of memory.

CONTROL=1 gives those names 8 bytes each.
"""

# expect: fail

import json
import os

from _memory import peak_mib

import twin
from entries import hold, release, require
from outcome import given, reply, verdict

LENGTH = 8 if os.environ.get("CONTROL") else 1024

with twin.fleet() as fleet:
    plant, part = fleet.plants(1)[0], "P" * LENGTH
    given(plant.order(require(part, [letter * LENGTH for letter in "abcdefgh"]))["verdict"] == "accepted", "no plan")
    steps = [release(part)] + [hold(f"S{serial}") for serial in range(99_999)]
    body = json.dumps({"key": "k" * LENGTH, "by": "b" * LENGTH, "steps": steps}, separators=(",", ":")).encode()
    answer = reply(lambda: plant.call("POST", "orders", body))
    if answer == "no answer":
        verdict(False, "the plant gave no answer")
    peak = peak_mib(plant)
    verdict(peak < 2048, f"an order of {len(body) // 1_000_000} MB got {answer}, and the plant took {peak} MiB")
