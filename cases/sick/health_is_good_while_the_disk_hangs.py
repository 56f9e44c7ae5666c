"""A plant's fsync hangs. `/health` must fail, or a balancer would go on sending it holds."""

import http.client
import threading

import _hung

import twin
from outcome import reply, verdict, within

WAIT_S = 65

with twin.fleet() as fleet:
    *sound, sick = _hung.plants(fleet)
    hold, answers = {"kind": "hold", "part": "P", "ref": "H-1", "text": "wait"}, []

    def health() -> int:
        link = http.client.HTTPConnection(sick.api, timeout=10)
        link.request("GET", "/health")
        return link.getresponse().status

    _hung.hang(sick)
    threading.Thread(target=lambda: answers.append(reply(lambda: sick.order(hold))), daemon=True).start()
    if within(WAIT_S, lambda: answers == ["200"] or health() != 200, 0.5):
        verdict(True, f"the hold got {answers}, and /health gives {health()}")
    problem = sick.status()["disk_problem"]
    verdict(
        False,
        f"a hold has had {answers or 'no answer'} for {WAIT_S} s, but /health gives 200 and disk_problem is {problem}",
    )
