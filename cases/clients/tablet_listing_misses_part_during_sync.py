"""A listing gives exactly the parts that meet its filter, at its frontier.

A tablet has six shifts of history, and nobody has listed its parts since. It records a part with a gauge and a tag of its
own, and that is acknowledged. Then one client lists the parts of that gauge or tag, while another has the tablet sync.

Right: each listing has the part, or is an error. With CONTROL=1 the sync comes after the listing.
"""

# expect: fail

import concurrent.futures
import json
import os
import sys
import time

sys.dont_write_bytecode = True

import outcome
import twin

CONTROL = os.environ.get("CONTROL") == "1"
ROUNDS, SHIFTS = 6, 6

with twin.fleet() as fleet, concurrent.futures.ThreadPoolExecutor(1) as other_client:
    (plant,), tablet = fleet.plants(1), fleet.tablet()
    shift = "".join(json.dumps(patch) + "\n" for patch in twin.shift("@")).encode()
    missed = []
    for turn in range(ROUNDS):
        for number in range(SHIFTS):
            tablet.call("POST", "patches", shift.replace(b"@", f"PN-{turn}-{number}".encode()), "application/x-ndjson")
            tablet.sync(plant)
        part, query = f"SN-{turn}", f"parts?{'tag' if turn % 2 else 'gauge'}=N-{turn}"
        measure = twin.measure(part, "C1", "10.00") | {"gauge": f"N-{turn}"}
        tablet.record([measure, {"kind": "tag", "part": part, "tag": f"N-{turn}"}])
        listing = other_client.submit(outcome.attempt, lambda: json.loads(tablet.call("GET", query)))
        listing.result() if CONTROL else time.sleep(0.005)
        tablet.sync(plant)
        first, again = listing.result(), json.loads(tablet.call("GET", query))
        outcome.given([row["part"] for row in again["parts"]] == [part], f"a later listing gives {again['parts']}")
        if "http" not in first and first["parts"] != again["parts"]:
            where = "the same" if first["frontier"] == again["frontier"] else "another"
            missed.append(f"{query} gave {first['parts']}, and then {part} at {where} frontier")
    outcome.verdict(not missed, f"{len(missed)} of {ROUNDS} listings miss an acknowledged part {missed[:2]}")
