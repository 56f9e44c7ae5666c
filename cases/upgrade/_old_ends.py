"""What an operator does about a recall whose end is in doubt."""

import json
from datetime import UTC, datetime

import twin
from entries import release


def outcome(plant: twin.Node, part: str) -> str:
    """Of a release: `accepted`, or the reason. A rejection for a recall must name the one that the plant lists as in doubt."""
    answer = plant.order(release(part))
    if answer["reason"] == "recall-in-doubt" and answer["blocked_by"] != _in_doubt(plant):
        return f"blocked by {answer['blocked_by']}"
    return str(answer["reason"] or "accepted")


def _in_doubt(plant: twin.Node) -> list[str]:
    return [recall["id"] for recall in json.loads(plant.call("GET", "recalls"))["recalls"] if recall["in_doubt"]]


def resolve(plant: twin.Node, ended: datetime | None = None) -> None:
    """Confirms or corrects the end of the one recall that is in doubt."""
    [recall] = _in_doubt(plant)
    time = [] if ended is None else ["--ended", ended.astimezone(UTC).isoformat()]
    twin.cli("resolve", "--data", plant.data, "--recall", recall, *time, "--key", "r", "--by", "ana", "--text", "log")
