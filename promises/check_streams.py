"""The manual's rules for a stream of orders. Each of its lines is also judged as an order that was sent by itself."""

from checking import Judge, parts_of, place


def answers(judge: Judge) -> None:
    for stream in judge.record.answered("stream"):
        said, due = stream["said"], stream["due"]
        stopped = [it for it in said if it["stopped"]]
        lines = [it["line"] for it in said if not it["stopped"]]
        is_right = lines == due[: len(lines)] and stopped in ([], said[-1:])
        is_right = is_right and (not stream.get("has_ended") or lines == due or bool(stopped))
        judge.demand("a stream answers each line", is_right, f"{place(stream)} has lines {due}, and got {said}")
        for answer in (it for it in said if not it["stopped"]):
            is_right = (answer["problem"] == "bad-input") == (answer["line"] in stream["malformed"])
            judge.demand("a stream answers each line", is_right, f"{place(stream)}: {answer}")


def turns(judge: Judge) -> None:
    """The lines about one part are decided in turn, and none is decided behind one that was refused."""
    decided = {
        (it["key"], it["node"], it["t0"], lane.part): n for it, lane, n in judge.decided() if it.get("is_streamed")
    }
    for stream in judge.record.answered("stream"):
        last: dict[str, int] = {}
        for order in stream["orders"]:
            for part in parts_of(order):
                if (n := decided.get((order["key"], order["node"], order["t0"], part))) is None:
                    continue
                is_in_turn = part not in last or judge.lanes[part].pasts[n] >> last[part] & 1
                judge.demand(
                    "a stream keeps its turn", is_in_turn, f"{place(order)} passed an earlier line about {part}"
                )
                is_free = not order["is_behind_a_refusal"] or order["retry"]
                judge.demand("a stream keeps its turn", is_free, f"{place(order)} was decided behind a refused line")
                last[part] = n
