"""Streams of orders, whose connections break, and which are then sent again in whole or in part at any plant."""

import contextlib
import http.client
import itertools
import json
import random
from collections.abc import Iterator

from nodes import Fleet, Node, now
from parts import STREAMED, revise
from record import Json

PATH = "/v1/order-stream"
BLANK, MALFORMED = "", "{not JSON"
Line = Json | str


def make_lines(rng: random.Random, name: str) -> list[Line]:
    """The lines about one part depend on each other, so their turn shows in their verdicts."""
    parts, lines, holds = rng.sample(STREAMED, 4), list[Line](), list[Json]()

    def add(*steps: Json, **options: object) -> None:
        lines.append({"key": f"{name}-{len(lines)}", "by": "quality", "steps": list(steps), **options})

    for _ in range(rng.choice([3, 10, 30])):
        part, draw = rng.choice(parts), rng.random()
        if draw < 0.06:
            lines.append(rng.choice([BLANK, MALFORMED]))
        elif draw < 0.15:
            add(revise(part, "A"))
        elif draw < 0.4:
            add({"kind": "release", "part": part}, **({"allow_stale": True} if rng.random() < 0.6 else {}))
        elif draw < 0.7 and holds:
            add(holds.pop(0))
        else:
            held, ref = sorted({part, rng.choice([part, *parts])}), f"{name}-{len(lines)}"
            add(*({"kind": "hold", "part": it, "ref": ref, "text": "wait"} for it in held))
            holds += [{"kind": "lift", "part": it, "hold": ref} for it in held]
    for lift in holds:
        add(lift)
    return lines


def chunk(data: bytes) -> bytes:
    return b"%x\r\n%s\r\n" % (len(data), data)


def answers_to(plant: Node, stamp: Json, body: bytes, how: str, seconds: float) -> Iterator[Json]:
    """`how` is "whole", "chunked" or "open". An open body has no end. The stamp gets the status, and whether the answer ended."""
    boot, link = plant.boot, http.client.HTTPConnection("127.0.0.1", plant.api, timeout=seconds)
    stamp |= {"life": boot[0], "t0": now()}
    headers = {"Authorization": f"Bearer {plant.token}", "Content-Type": "application/jsonl"}
    if how != "whole":
        headers["Transfer-Encoding"] = "chunked"
        pieces = (body[at : at + 700] for at in range(0, len(body), 700))
        body = b"".join(map(chunk, pieces)) + chunk(b"") * (how == "chunked")
    with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
        link.connect()
        if plant.boot != boot:
            return
        link.request("POST", PATH, body, headers)
        response, rest = link.getresponse(), b""
        stamp["code"] = response.status
        if response.status != 200:
            return plant.fleet.inspect("POST", PATH, None, stamp | {"t1": now()}, response, response.read())
        while data := response.read1():
            *lines, rest = (rest + data).split(b"\n")
            yield from (json.loads(line) | {"t1": now()} for line in lines)
        stamp["has_ended"] = True


def as_order(stamp: Json, line: Json, answer: Json, is_retry: bool) -> Json:
    """A line is recorded like an order that was sent by itself."""
    event = {it: stamp[it] for it in ("node", "life", "t0")} | {it: line[it] for it in line if it != "by"}
    event |= {"is": "order", "retry": is_retry, "is_streamed": True, "answer": answer.get("receipt")}
    event |= {"code": 200 * ("receipt" in answer), "t1": answer.get("t1", now())}
    if problem := answer.get("problem"):
        event |= {"code": problem["status"], "problem": problem["code"], "error": problem["detail"][:400]}
    return event


def send(
    plant: Node, lines: list[Line], is_retry: bool, how: str, read_max: int | None = None, seconds: float = 6
) -> Json:
    """The client hangs up after `read_max` answers. Gives the stream's event."""
    stamp = plant.unanswered()
    body = "".join((it if isinstance(it, str) else json.dumps(it)) + "\n" for it in lines).encode()
    orders = {n: line for n, line in enumerate(lines, 1) if isinstance(line, dict)}
    for line in orders.values():
        plant.events.intend(as_order(stamp, line, {}, is_retry))
    answers = answers_to(plant, stamp, body + b'{"key":"cut-short","by"' * (how == "open"), how, seconds)
    read = list(itertools.islice(answers, read_max))
    del answers  # That hangs up.
    by_line = {it["line"]: it for it in read}
    events = {n: as_order(stamp, line, by_line.get(n, {}), is_retry) for n, line in orders.items()}
    refused = set[str]()
    for n, event in events.items():
        parts = {step["part"] for step in event["steps"]}
        event["is_behind_a_refusal"] = bool(parts & refused)
        refused |= parts if event["code"] in (503, 507) else set()
        if "problem" in event:
            told = {it: event[it] for it in ("node", "life", "t0", "t1", "problem", "error")} | {"is": "error"}
            retry = by_line[n].get("retry_after_s", by_line[n]["problem"].get("retry_after_s"))
            plant.events.append(told | {"path": PATH, "part": None, "status": event["code"], "retry_after": retry})
        plant.events.append(event)
    said = [
        {"line": it["line"], "stopped": it.get("stopped"), "problem": it.get("problem", {}).get("code")} for it in read
    ]
    stream = stamp | {"is": "stream", "t1": now(), "how": how, "said": said, "orders": list(events.values())}
    stream["due"] = [n for n, line in enumerate(lines, 1) if line != BLANK]
    stream["malformed"] = [n for n, line in enumerate(lines, 1) if line == MALFORMED]
    plant.events.append(stream)
    return stream


def streams(fleet: Fleet, rng: random.Random, name: str) -> None:
    for n in itertools.takewhile(lambda _: not fleet.stopping.wait(rng.uniform(0.3, 1.2)), itertools.count()):
        lines, plant = make_lines(rng, f"{name}-{n}"), rng.choice(fleet.plants)
        for tries in range(8):
            how = rng.choice(["whole", "chunked"] + ["open"] * (not tries))
            is_broken = how == "open" or not tries and rng.random() < 0.3
            count = sum(line != BLANK for line in lines)
            orders = send(plant, lines, tries > 0, how, rng.randint(min(1, count), count) if is_broken else None)[
                "orders"
            ]
            settled = {it["key"] for it in orders if it["answer"]}
            if len(settled) == len(orders) and rng.random() < 0.9 or fleet.stopping.wait(0.1 * tries):
                break
            if rng.random() < 0.5:
                lines = [it for it in lines if isinstance(it, dict) and it["key"] not in settled] or lines
            plant = rng.choice([plant, rng.choice(fleet.plants)])
