"""A release before cb3e7c20 must refuse a folder that the present build has started on, and leave it as it is.

It would take the notes for lost, and would not see the files that have a head. CONTROL=1 leaves the present build's start out, and
expects the earlier release to start.
"""

# needs: earlier releases

from collections.abc import Iterator

import _upgrade
from _upgrade import CONTROL, Release, crack, stop

import twin
from entries import hold
from nodes import serve


def contents(node: twin.Node, earlier: Release) -> dict[str, bytes]:
    """Whenever b026280d fails to start, it frees its reserve, which has no data."""
    files = [file for file in node.data.glob("store/*") if (earlier, file.name) != (_upgrade.FOURTH, "reserve")]
    return {file.name: file.read_bytes() for file in files}


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        plant, tablet = fleet.plants(1)[0], fleet.tablet()
        plant.order(hold("P"))
        tablet.record([crack("P")])
    for node in (plant, tablet):
        stop(node)
        if not CONTROL:
            if words := serve(node):
                yield f"{node.data.name} does not start: {words}"
                continue
            stop(node)
        before = contents(node, earlier)
        with earlier.running():
            words = serve(node)
        if CONTROL != (words is None) or (words and "format" not in words):
            yield f"the earlier release says {words!r} of {node.data.name}"
        if words and contents(node, earlier) != before:
            yield f"the earlier release has changed the store of {node.data.name}"


_upgrade.check(scenario, "each refused both folders", *(it for it in _upgrade.EVERY if it != _upgrade.FIFTH))
