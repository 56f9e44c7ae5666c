# needs: earlier releases
"""Release e3b2326 accepts an order that ends a recall and releases a part. The client repeats it after the upgrade.

Right: it gets the first receipt, and not a 400 that says that nothing was done.
With CONTROL=1 the order only releases the part.
"""

from collections.abc import Iterator

from _upgrade import CONTROL, PREVIOUS, Release, check, keyed_order, stop

from entries import release, revise
from outcome import given, said
from twin import Fleet


def scenario(fleet: Fleet, earlier: Release) -> Iterator[str]:
    steps = [release("P")] if CONTROL else [{"kind": "end-recall", "gauge": "G", "text": "calibrated"}, release("P")]
    with earlier.running():
        plant = fleet.lone_plant()
        plant.order(revise("P"), {"kind": "recall", "gauge": "G", "text": "dropped"})
        given(said(keyed_order(plant, "k", *steps)) == "accepted", "the order is not accepted")
        stop(plant)
    plant.start(options=["--start-alone"])
    if (answer := said(keyed_order(plant, "k", *steps))) != "accepted":
        yield f"the retry gets {answer}, and the part reads {plant.reading('P')['status']}"


check(scenario, "the retry gets its receipt", PREVIOUS)
