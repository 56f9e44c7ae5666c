"""What the checks of a rolling upgrade share. Each runs the real program of cb3e7c20 beside the present one."""

import contextlib
import itertools
import json
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

import twin

sys.path += [str(Path(twin.__file__).parent / "upgrade"), str(Path(twin.__file__).parent.parent / "promises")]

import seals
from _upgrade import FIFTH as OLD
from _upgrade import count, stop, told

from entries import hold, release, revise
from outcome import attempt, given
from twin import Fleet, Json, Node


def restart(node: Node, *peers: Node, is_old: bool = False, options: tuple[str, ...] = ()) -> Node:
    """Stops a node in order, and starts the present program or the old one on its folder."""
    stop(node)
    with OLD.running() if is_old else contextlib.nullcontext():
        node.start(*(peer for peer in peers if peer is not node), options=options)
    given((node.status()["version"] == "0.2.0-dev") == is_old, f"{node.data.name} runs {node.status()['version']}")
    return node


def finalise(fleet: Fleet, plant: Node, *options: object) -> str:
    """How `twinlaw schema` ends."""
    return told(twin.cli("schema", fleet.root / "fleet", 6, "--data", plant.data, *options, check=False))


def sync(tablet: Node, peer: Node) -> Json:
    return attempt(lambda: tablet.sync(peer))


def file_in_schema(fleet: Fleet, plant: Node, part: str, schema: int) -> bytes:
    """A suffix file with one tag in a run of this schema, from a new tablet that then stays away. No build writes a tag so."""
    tablet = fleet.tablet()
    tablet.record([count(f"first of {tablet.data.name}")])
    tablet.sync(plant)
    status = tablet.status()
    tablet.kill()
    tip = json.loads(plant.call("GET", "frontier"))["chains"][status["writer"]][0]
    key = (tablet.data / "key").read_text()
    ids = map(bytes.fromhex, (key, status["fleet"], status["writer"], tip["id"]))
    return seals.file(seals.pack(*ids, tip["number"] + 1, part, schema=schema))


def receive(node: Node, file: bytes) -> Json:
    return attempt(lambda: json.loads(node.call("POST", "receive", file, "application/octet-stream")))


class Load:
    """Each plant gets holds and releases all the time, but for a plant that is being restarted."""

    def __init__(self, plants: list[Node]) -> None:
        self.faults: list[str] = []
        self.statuses: dict[str, str] = {}
        self._turns = {plant: threading.Lock() for plant in plants}
        self._is_over = threading.Event()
        self._threads = [threading.Thread(target=self._order, args=[plant], daemon=True) for plant in plants]
        for thread in self._threads:
            thread.start()

    def _order(self, plant: Node) -> None:
        for number in itertools.count():
            part = f"{plant.data.name}/{number}"
            steps, status = ([hold(part)], "held") if number % 2 else ([revise(part), release(part)], "released")
            with self._turns[plant]:
                try:
                    answer = attempt(lambda: plant.order(*steps))
                except OSError as error:
                    answer = {"error": str(error)}
            if answer.get("verdict") == "accepted" and answer["copies"] >= 2:
                self.statuses[part] = status
            else:
                self.faults.append(f"the order for {part} gets {answer}")
            if self._is_over.wait(0.05):
                return

    @contextlib.contextmanager
    def sparing(self, plant: Node) -> Iterator[None]:
        """Afterwards it waits until every plant has taken a hold and a release."""
        with self._turns[plant]:
            yield
        before = {it: self._taken_by(it) for it in self._turns}
        twin.until(lambda: self.faults or all(self._taken_by(it) >= before[it] + 3 for it in before), "orders go on")

    def _taken_by(self, plant: Node) -> int:
        return sum(part.startswith(f"{plant.data.name}/") for part in list(self.statuses))

    def end(self) -> None:
        self._is_over.set()
        for thread in self._threads:
            thread.join()
