# needs: earlier releases
"""A fleet of an earlier release has revoked a tablet. Before any plant is upgraded, the new program switches on schema 4, as the guide says.

Right: the command succeeds. With CONTROL=1 nothing was revoked.
"""

from collections.abc import Iterator

from _upgrade import CONTROL, Release, check, succeeds

import twin
from twin import Fleet


def scenario(fleet: Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        plant, tablet = fleet.lone_plant(), fleet.enrol("tablet")
        if not CONTROL:
            twin.cli("revoke", fleet.root / "fleet", "--name", tablet.data.name, "--data", plant.data)
    yield from succeeds("schema", fleet.root / "fleet", 4, "--force", "--data", plant.data)


check(scenario, "the schema is switched on")
