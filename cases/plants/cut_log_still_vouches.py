"""A wiped plant fetches every order that it acknowledged with two copies before it answers.

Four plants. While plant 3 is down, plant 0 puts a part on hold with copies: 3. Then the other three lose power. Plant 0
loses its store, 64 bytes of plant 1's log are overwritten in the batch with the hold, and plant 2, which has the hold
whole, stays down for now. The operator runs `twinlaw verify` on plant 1's folder, and starts plants 0, 1 and 3.

Right: plant 0 waits (503), or reads the part as held. It must not release it. It is also right if plant 1 will not start.
With CONTROL=1 the operator does not run `verify`.
"""

# expect: fail

import os
import time

import twin
from entries import hold, release, revise
from nodes import lose_parity, mesh, status_of, wipe
from outcome import attempt, given, said, verdict, withheld, within

with twin.fleet() as fleet:
    plants = writer, damaged, holder, away = mesh(fleet, 4)
    given(within(20, lambda: all(len(it.status()["keepers"]) == 3 for it in plants)), "the lists of keepers are short")
    writer.order(revise("P"))
    time.sleep(2)
    twin.converge(plants)
    away.kill()
    time.sleep(2)

    [log] = (damaged.data / "store").glob("log.v1.*")
    before = damaged.status()["log_bytes"]
    copies = writer.order(hold("P"))["copies"]
    given(copies >= 2, "the hold had one copy")
    twin.converge([writer, damaged, holder])
    after = damaged.status()["log_bytes"]
    for plant in (writer, damaged, holder):
        plant.kill()

    wipe(writer)
    given(after - before > 128, "the log has not grown")
    lose_parity(log)
    with open(log, "r+b") as file:
        file.seek((before + after) // 2 - 32)
        file.write(b"\xa5" * 64)
    if not os.environ.get("CONTROL"):
        done = twin.cli("verify", "--data", damaged.data, check=False)
        print(f"verify exits {done.returncode}: {(done.stdout + done.stderr).decode().strip()}")

    for plant in (writer, damaged, away):
        try:
            plant.start(*(it for it in plants if it is not plant), ready=False)
        except SystemExit:
            given(plant is damaged, f"{plant.data.name} does not run")
    within(15, lambda: writer.status()["ready"])
    first = status_of(writer, "P")
    answer = attempt(lambda: writer.order(release("P")))
    holder.start(writer, away, ready=False)
    within(20, lambda: status_of(writer, "P") in ("held", "escape"))
    told = f"after a hold with copies {copies}, the wiped plant read {first}, and its release was {said(answer)}"
    verdict(withheld(answer) and first in ("held", "catching-up"), f"{told}; the part is now {status_of(writer, 'P')}")
