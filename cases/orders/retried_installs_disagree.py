"""A part and its assemblies agree on where it is, or the clash reads contested.

Two plants have no link for a while. Installs of a part are retried under their keys at the other plant, and reach the
two plants in different orders. Every order is accepted. Then the plants meet.

- X: one plant puts it in A, takes it out, and puts it in B. The other puts it in B, takes it out, and puts it in A.
  X then gets a crack. Right: an assembly that X's `installed_in` names is not released.
- Y: both plants take it out of C under one key, one before and one after the retried install into C, and the first puts
  it in D. Right: Y is a component only of the assemblies in its `installed_in`, or something reads contested.

With CONTROL=1 each order at the second plant has a key of its own.
"""

# expect: fail

from _common import CONTROL, keyed

import twin
from entries import install, release, revise
from outcome import finish, given, said

AT_FIRST = ["X in A", "X out A", "X in B", "Y in C", "Y out C", "Y in D"]
AT_SECOND = ["X in B", "X out B", "X in A", "Y in C before", "Y out C", "Y in C"]

with twin.fleet() as fleet:
    first, second, tablet = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet()
    for plant, keys in [(first, AT_FIRST), (second, AT_SECOND)]:
        for key in keys:
            part, way, assembly, *_ = key.split()
            step = install(part, assembly) | {"kind": "install" if way == "in" else "remove"}
            answer = keyed(plant, key + "!" * (CONTROL and plant is second), step)
            given(said(answer) == "accepted", f"{key} is accepted")
    second.kill()
    second.start(first)
    twin.converge([first, second])
    first.order(*map(revise, "XYABCD"))
    tablet.record([{"kind": "flag", "part": "X", "code": "crack", "text": "at the root"}])
    tablet.sync(first)
    first.order(release("Y"))

    faults = []
    for assembly in first.reading("X")["installed_in"]:
        if said(first.order(release(assembly))) == "accepted":
            faults.append(
                f"cracked X is installed in {assembly}, which lists {first.reading(assembly)['components']} and is released"
            )
    readings = {part: first.reading(part) for part in "YCD"}
    holders = [part for part in "CD" if "Y" in readings[part]["components"]]
    if holders != readings["Y"]["installed_in"] and not any(it["contests"] for it in readings.values()):
        releases = [said(first.order(release(part))) for part in holders]
        removal = first.order({"kind": "remove", "part": "Y", "assembly": "C"})
        faults.append(
            f"Y is installed in {readings['Y']['installed_in']} and a component of {holders} with no contest, their releases "
            f"are {releases}, and its removal from C is {removal.get('reason') or 'accepted'}"
        )
    finish(faults, "the parts and their assemblies agree, or are contested")
