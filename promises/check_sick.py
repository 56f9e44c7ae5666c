"""The manual's promises about plants that are sick or stopping. `check_reach.py` judges what a hung disk may answer."""

from checking import Judge
from parts import PATIENCE_S


def sick_plants(judge: Judge) -> None:
    for event in judge.record.of("hung"):
        judge.demand("a hung disk fails its health", event["has_failed"] and event["is_back"], str(event))
    for event in judge.record.of("beside"):
        goes_on = event["synced"] and event["judged"] and event.get("delivered", True)
        judge.demand("work goes on beside a sick plant", goes_on, str(event))


def paused_keepers(judge: Judge) -> None:
    for event in judge.record.of("paused-keepers"):
        judge.demand("keepers", event["copies"] > 1, f"a hold did not wait for keepers that were only paused: {event}")


def stops(judge: Judge) -> None:
    for drain in judge.record.of("drain"):
        has_last_line = [(it["stopped"], it["problem"]) for it in drain["stream"]] == [(True, "stopping")]
        is_right = drain["health"] == "stopping" and set(drain["codes"]) == {200} and has_last_line
        judge.demand("a stop fails no order", is_right, str(drain))
    for end in (it for it in judge.record.of("end") if it.get("was_serving")):
        is_cut_short = "exit" not in end and end["patience_s"] < PATIENCE_S
        faults = judge.losses.of("full-disk")
        is_failing = any(it["node"] == end["node"] and it["t"] < end["t1"] and end["t0"] < it["until"] for it in faults)
        judge.demand("a node stops", end.get("exit") == 0 or is_cut_short or is_failing, str(end))
