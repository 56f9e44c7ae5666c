"""Two plants go back to backups, and so lose shifts that a tablet has let go of. A carrier then delivers that tablet's new
shift, which both plants adopt.

Right: the carrier drops the shift.
"""

import shutil

import twin
from entries import photo
from nodes import mesh, start_all, status_of
from outcome import given, reply, verdict, within

with twin.fleet() as fleet:
    plant, _ = plants = mesh(fleet, 2)
    tablet, carrier = fleet.enrol("tablet").start(options=["--disk-budget", "4MiB"]), fleet.tablet()
    for node in plants:
        twin.cli("backup", "--data", node.data, "--output", f"{node.data}.backup")
    parts = [f"OLD-{number}" for number in range(20)]

    def has_let_go() -> bool:
        if parts:
            tablet.record([photo(parts.pop(0), 200_000)[0]])
        reply(lambda: tablet.sync(plant))
        return status_of(tablet, "OLD-0") == "deferred"

    def sync_both() -> bool:
        return [reply(lambda: carrier.sync(plant)), reply(lambda: tablet.sync(plant))] == ["200", "200"]

    given(within(120, has_let_go, 0.2), "the tablet did not let go")
    for node in plants:
        node.kill()
        shutil.rmtree(node.data)
        twin.cli("restore", f"{node.data}.backup", "--data", node.data)
    start_all(plants, plants)
    plant.found(force=True)
    tablet.record([twin.measure("NEW", "C1", "10")])
    tablet.sync(carrier)
    given(within(120, lambda: sync_both() and all(it.trail("NEW") for it in plants), 0.5), "it was not adopted")
    right = within(10, lambda: sync_both() and not carrier.status()["shelved"], 0.5)
    verdict(right, f"the carrier has {carrier.status()['shelved']} shifts")
