"""Many orders, in batches that a plant receives whole before it answers."""

import json
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import cast

from .errors import Outcome, Problem, Undone
from .failover import wait_after
from .node import Node
from .types import Order, OrderAnswer

BATCH_BYTES = 4 << 20


def in_batches(orders: Iterable[Order]) -> Iterator[list[bytes]]:
    batch: list[bytes] = []
    size = 0
    for order in orders:
        line = json.dumps(order).encode()
        if batch and size + len(line) > BATCH_BYTES:
            yield batch
            batch, size = [], 0
        batch.append(line)
        size += len(line) + 1
    if batch:
        yield batch


def submit_one(node: Node, order: bytes) -> OrderAnswer:
    answer = cast(OrderAnswer, json.loads(node.call("POST", "/v1/orders", order).body))
    if "undone" in answer:
        raise Undone(answer)
    return answer


class Batch:
    """Each try sends only the orders that no earlier one has settled."""

    def __init__(self, lines: Sequence[bytes], on_settled: Callable[[], None]) -> None:
        self._lines = lines
        self._on_settled = on_settled
        self._settled: dict[int, Outcome] = {}

    def submit(self, node: Node) -> list[Outcome]:
        """It raises the first error that another try may mend."""
        left = [index for index in range(len(self._lines)) if index not in self._settled]
        passing = None
        for outcome, index in zip(_outcomes(node, [self._lines[index] for index in left]), left, strict=True):
            if isinstance(outcome, Exception) and wait_after(outcome) is not None:
                passing = passing or outcome
            else:
                self._settled[index] = outcome
                self._on_settled()
        if passing:
            raise passing
        return [self._settled[index] for index in range(len(self._lines))]


def _outcomes(node: Node, orders: Sequence[bytes]) -> Iterator[Outcome]:
    try:
        for answer in map(json.loads, node.lines("/v1/order-stream", orders)):
            if receipt := answer.get("receipt"):
                yield Undone(receipt) if "undone" in receipt else receipt
                continue
            stated = answer["problem"]
            problem = Problem(stated["status"], stated["code"], stated["detail"], answer.get("retry_after_s"))
            if answer.get("stopped"):
                raise problem
            yield problem
    except Problem as problem:
        if problem.code != "no-such-call":
            raise
        yield from _singly(node, orders)


def _singly(node: Node, orders: Sequence[bytes]) -> Iterator[Outcome]:
    """For a plant of a release that takes no streams. No order passes one that is to be sent again."""
    for order in orders:
        try:
            yield submit_one(node, order)
        except (Problem, Undone) as error:
            if wait_after(error) is not None:
                raise
            yield error
