"""Another program copies an earlier copy of a running plant's last log file over it, as `cp` does. So the file is cut short.

The plant notices, fails the call and restarts by itself.

Right, by spec/storage.md: it then "reports the loss". With CONTROL=1 the file is only truncated to the same size.
"""

import os

import twin
from entries import hold, release, revise
from nodes import serve, status_of
from outcome import attempt, given, reply, said, verdict, within

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    plant.order(revise("P"))
    (log,) = plant.data.glob("store/log.v*")
    earlier = log.read_bytes()
    for number in range(60):
        plant.order(hold(f"F-{number}") | {"text": os.urandom(3000).hex()})
    given(said(plant.order(hold("P"))) == "accepted", "the hold is refused")
    if os.environ.get("CONTROL"):
        os.truncate(log, len(earlier))
    else:
        log.write_bytes(earlier)
    print(reply(lambda: plant.order(hold("Q"))))
    if not within(20, lambda: plant.order(hold("R"))):
        plant.kill()
        given(not serve(plant), "the plant does not start")
    given(within(60, lambda: plant.status()["ready"]), "the plant is not ready")
    now, losses = status_of(plant, "P"), [file.name for file in plant.data.glob("store/damaged-*")]
    code = twin.cli("verify", "--data", plant.data, check=False).returncode
    answer = said(attempt(lambda: plant.order(release("P"))))
verdict(
    now == "held" or losses,
    f"the held part reads {now}, its release is {answer}, verify gives {code}, losses: {losses}",
)
