"""A tablet follows a released assembly, and drops its component from the list. The component is then held, and the tablet syncs.
`work` and listings now mark the assembly with `unreleased_component`.

Right: the feed's last word on the assembly has that mark too. With CONTROL=1 the component stays on the list.
"""

import json
import os
import urllib.parse

import twin
from entries import hold, install, release, revise
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(revise("A"), revise("C"), install("C", "A"), release("C"), release("A"))
    tablet.follow("A", "C")
    tablet.sync(plant)
    first = json.loads(tablet.call("GET", "changes"))
    if not os.environ.get("CONTROL"):
        tablet.follow("A")
    plant.order(hold("C"))
    tablet.sync(plant)
    then = json.loads(tablet.call("GET", "changes?" + urllib.parse.urlencode({"after": first["cursor"]})))
    given(not first["more"] and not then["more"], "the feed has more pages")
    given("unreleased_component" in json.loads(tablet.call("GET", "work"))["parts"][0], "`work` has no mark")
    last = [change for change in first["changes"] + then["changes"] if change["part"] == "A"][-1]
    del last["basis"]
    verdict("unreleased_component" in last, f"the feed's last word on the assembly is {last}")
