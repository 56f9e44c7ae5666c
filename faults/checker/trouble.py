"""What the faults allowed at each moment: who was in reach, and who had a reason not to serve."""

import math
from collections import defaultdict

from .record import Record

SILENCING_CUTS = ("reset", "silent", "one-way")
RELINK_S = 5
"""How long plants may take to find each other again after a fault."""


class Trouble:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._windows = record.windows()
        self.served: dict[str, list[tuple[float, float, int]]] = defaultdict(list)
        """For each plant, when each call that proves it ready was sent and answered, and in which life."""
        for call in record.all_calls:
            latest_read = call.verb == "reading" and "basis" not in call.query and call.status in (200, 404)
            ready = call.ok and (call.verb == "orders" or (call.verb == "status" and call.json["ready"]))
            if call.node in record.plants and (latest_read or ready):
                self.served[call.node].append((call.sent, call.answered, call.life))
        self._away = [
            (plant, began, self._back(plant, ended))
            for fault, began, ended in self._windows
            for plant in fault["nodes"]
            if not fault["others"] and plant in record.plants
        ]
        self._away += [(plant, -math.inf, self._back(plant, -math.inf)) for plant in record.plants]
        self._away += [(it["node"], it["t"], self._back(it["node"], it["t"])) for it in record.events["operator"]]

    def _back(self, plant: str, time: float) -> float:
        return min((answered for sent, answered, _ in self.served[plant] if sent > time), default=math.inf)

    def around(self, plant: str, since: float, until: float) -> set[str]:
        """The plants that were down, paused, starting or cut from this one in that time, or shortly before it."""
        since -= RELINK_S
        troubled = {name for name, began, ended in self._away if began < until and ended > since}
        for cut, began, ended in self._windows:
            if cut["kind"] in SILENCING_CUTS and cut.get("began", began) < until and ended > since:
                troubled |= set(cut["others"] if plant in cut["nodes"] else ())
                troubled |= set(cut["nodes"] if plant in cut["others"] else ())
        return troubled & set(self._record.plants)

    def in_reach(self, plant: str, since: float, until: float) -> set[str]:
        """The plants that anything which this one sent in that time could have got to, also by way of others."""
        record = self._record
        cuts = [
            it for it, began, ended in self._windows if it["kind"] in SILENCING_CUTS and began < since < until < ended
        ]

        def is_cut(sender: str, receiver: str) -> bool:
            forth = any(sender in cut["nodes"] and receiver in cut["others"] for cut in cuts)
            return forth or any(
                receiver in it["nodes"] and sender in it["others"] for it in cuts if it["kind"] != "one-way"
            )

        def is_dead(name: str) -> bool:
            kills = (event["t"] for event in record.events["killed"] if event["node"] == name and event["t"] < since)
            killed = max(kills, default=math.inf)
            return killed < since and not any(
                it["node"] == name and killed < it["t"] < until for it in record.events["start"]
            )

        alive, reached = {name for name in record.plants if not (record.begin["proxied"] and is_dead(name))}, {plant}
        while more := {name for name in alive - reached if not all(is_cut(sender, name) for sender in reached)}:
            reached |= more
        return reached
