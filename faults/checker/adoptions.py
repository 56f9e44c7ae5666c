"""What plants have adopted, and from when. After that, a reading of the lane no longer proves a pack."""

import math
from collections import defaultdict
from dataclasses import dataclass

from .lanes import Lane, written_at
from .record import Json, Record


@dataclass(frozen=True)
class Mark:
    """A `piece` step that some trail showed."""

    part: str
    step: Json
    plant: str
    """The writer id of the plant that adopted."""
    time: float
    bit: int
    entries: int
    """The named runs, and all that their writer has under them."""


def marks_in(part: str, lane: Lane, skew_s: float) -> list[Mark]:
    marks = []
    for receipt, step, _ in lane.effects(lane.of_kind("receipt")):
        if step["kind"] == "piece":
            own = lane.exactly(id for id, entry in lane.entries.items() if entry["writer"] == step["writer"])
            time, entries = written_at(receipt) - skew_s, lane.under(step["runs"]) & own
            marks.append(Mark(part, step, receipt["writer"], time, lane.bit(receipt["id"]), entries))
    return marks


class Adoptions:
    def __init__(self, record: Record, lanes: dict[str, Lane]) -> None:
        self.marks = {part: marks for part, lane in lanes.items() if (marks := marks_in(part, lane, record.skew_s))}
        self.unseen: dict[str, float] = {}
        """Lanes with a mark that was destroyed before any trail showed it, and a time before it was made."""
        calm: dict[str, float] = defaultdict(float)
        for call in record.answered("status"):
            writer, lost_its_disk = record.members[call.node]["writer"], call.life < len(record.rebirths[call.node])
            for part in call.json.get("adopted_parts", []) if lost_its_disk else ():
                if all(mark.plant != writer for mark in self.marks.get(part, ())):
                    self.unseen[part] = min(self.unseen.get(part, math.inf), calm[call.node])
            calm[call.node] = call.sent

    def at(self, part: str) -> float:
        """A time before any adoption in this lane."""
        return min([self.unseen.get(part, math.inf), *(mark.time for mark in self.marks.get(part, ()))])

    def marked(self, part: str, shown: int = -1) -> int:
        """The entries that the marks among `shown` say are pieces."""
        entries = 0
        for mark in self.marks.get(part, ()):
            entries |= mark.entries if mark.bit & shown else 0
        return entries

    def first_of(self, writer: str) -> float:
        """A time before anything of this writer was adopted."""
        marks = (mark for marks in self.marks.values() for mark in marks if mark.step["writer"] == writer)
        return min([*self.unseen.values(), *(mark.time for mark in marks)], default=math.inf)
