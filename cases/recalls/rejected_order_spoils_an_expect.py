"""A release that states a recalled heat by mistake is rejected. The plant writes a hold and its lift around the receipt.

The corrected release, with the `expect` that was read before, is then rejected as `changed`.

Right: the second release is accepted. With CONTROL=1 the first order is rejected for another reason.
"""

# expect: fail

import os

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
    verdict(second == "accepted", f"the corrected release is {second}")
