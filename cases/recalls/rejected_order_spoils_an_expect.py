"""A release that states a recalled heat by mistake is rejected. The plant writes a hold and its lift around the receipt.

Right: the corrected release, with the `expect` that was read before, is accepted, and the verifier agrees.
With CONTROL=1 the first order is rejected for another reason.
"""

import json
import os
import subprocess

import twin
from entries import release, revise
from outcome import given, said, verdict

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    plant.order({"kind": "recall", "having": {"heat": "H-9"}, "text": "inclusions"})
    basis = plant.order(revise("SN-1"))["bases"]["SN-1"]
    mistake = [release("SN-1") | {"fields": {"heat": "H-9"}}]
    first = plant.order(*([release("SN-1"), release("SN-2")] if os.environ.get("CONTROL") else mistake))
    given(said(first) == "rejected", "the first order was not rejected")
    second = said(plant.order(release("SN-1") | {"expect": basis}))
    (export := fleet.root / "export").write_bytes(plant.call("GET", "export?part=SN-1"))
    verified = subprocess.run([os.environ["TWINLAW_VERIFIER"], export], check=False, capture_output=True)
    agrees = verified.returncode == 0 and json.loads(verified.stdout) == plant.reading("SN-1")
    verdict(second == "accepted" and agrees, f"the corrected release is {second}, and the verifier agrees: {agrees}")
