"""The manual's promises about the writer of eras, about what a drop rests on, and about the search for lost plants' eras."""

from checking import Judge
from lane import heads


def writers(judge: Judge) -> None:
    for event in judge.record.of("calm-eras"):
        judge.demand("one plant writes eras", event["has_grown"] and not event["rivals"], str(event))
    for event in judge.record.of("eras-without"):
        judge.demand("eras go on", event["has_grown"], str(event))


def drops(judge: Judge) -> None:
    for event in judge.record.of("read-back"):
        is_right = event["garbled"] and event["has_dropped"] and event["exit"] == 0
        judge.demand("a drop rests on sound copies", is_right, str(event))


def searches(judge: Judge) -> None:
    """No lost disk excuses the loss of what was in an era. `check_fresh.py` judges the answers that must wait for it."""
    for event in judge.record.of("split-eras"):
        judge.demand(
            "eras go on", event["has_rival"], "one side of a split made no era, so there was none to search for"
        )
    for event in judge.record.of("in-archive"):
        is_found = event["basis"] and judge.lanes[event["part"]].under(heads(event["basis"]))
        judge.demand("P1 archived", is_found, f"the plants end without what the archives had: {event}")
