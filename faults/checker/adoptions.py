"""In which lanes a plant may have adopted, and from when. After that, a reading there no longer proves a pack."""

import itertools
import math
from collections import defaultdict

from .record import Call, Record

SOONEST_S = 1
"""No plant adopts by itself sooner after its start."""
NAMED_PARTS_MAX = 1000


class Adoptions:
    def __init__(self, record: Record) -> None:
        self.asked = [event for event in record.events["command"] if event["verb"] == "adopt"]
        self.unasked: Call | None = None
        """The status that tells of the earliest adoption by a plant itself."""
        self._unasked_at: dict[str, float] = {}
        self._anywhere_at = math.inf
        calm: dict[str, float] = defaultdict(float)
        for call in record.answered("status"):
            parts = call.json.get("adopted_parts", [])
            if call.json.get("adopted") and calm[call.node] < self._first_unasked():
                self.unasked = call
            for part in ["", *parts] if call.json.get("adopted") else ():
                self._unasked_at[part] = min(self._unasked_at.get(part, math.inf), calm[call.node])
            if len(parts) >= NAMED_PARTS_MAX:
                self._anywhere_at = min(self._anywhere_at, calm[call.node])
            calm[call.node] = call.sent
        first = min([self._first_unasked(), *(event["began"] for event in self.asked)])
        self._anywhere_at = min(self._anywhere_at, max(first, unseen_from(record)))

    def _first_unasked(self) -> float:
        return self._unasked_at.get("", math.inf)

    def asked_at(self, part: str) -> float:
        """A time before an operator had this lane adopted."""
        return min((event["began"] for event in self.asked if event["part"] == part), default=math.inf)

    def at(self, part: str) -> float:
        """A time before any adoption in this lane."""
        return min(self._anywhere_at, self._unasked_at.get(part, math.inf), self.asked_at(part))


def unseen_from(record: Record) -> float:
    """The first time at which a plant could have adopted, and then died before it gave a status."""
    earliest, statuses = math.inf, list(record.answered("status"))
    for plant in record.plants:
        starts = sorted(event["t"] for event in record.events["start"] if event["node"] == plant)
        kills = [event["t"] for event in record.events["killed"] if event["node"] == plant]
        for started, restarted in itertools.pairwise(starts):
            died = min((time for time in kills if started < time < restarted), default=restarted)
            asked = [call.sent for call in statuses if call.node == plant and call.sent < died]
            if died > started + SOONEST_S:
                earliest = min(earliest, max([started + SOONEST_S, *asked]))
    return earliest
