"""A fleet with one real plant. `twinlaw` must be on the PATH."""

import json
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from launcher import NodeProcess
from twinlaw import Client
from twinlaw.types import Characteristic

PATIENCE_S = 120
PLAN: list[Characteristic] = [
    {"characteristic": "bore", "lower": "12.690", "upper": "12.710"},
    {"characteristic": "depth", "lower": "3.9", "upper": "4.1"},
]


def eventually(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.02)


class Shop:
    def __init__(self, folder: Path, ending: ExitStack) -> None:
        self.folder, self.ending = folder, ending
        self.twinlaw("init fleet")
        self.plant = self.serve(self.enrol("lyon", "plant"))
        self.address: str = json.loads((folder / "lyon/node.json").read_text())["listen"]

    def run(self, *command: str | Path) -> str:
        return subprocess.run(command, cwd=self.folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    def twinlaw(self, line: str) -> str:
        return self.run("twinlaw", *line.split())

    def enrol(self, name: str, role: str = "tablet") -> Path:
        self.twinlaw(f"enrol fleet --role {role} --name {name} --data {name}")
        return self.folder / name

    def serve(self, data: Path) -> Client:
        process = NodeProcess(["twinlaw"], data, ["--listen", "127.0.0.1:0"], data.with_suffix(".log"))
        self.ending.callback(process.crash)
        self.twinlaw(f"status --data {data.name} --wait {PATIENCE_S}")
        return Client.for_folder(data)

    def plan(self, *parts: str, lines: list[Characteristic] = PLAN) -> None:
        for part in parts:
            self.plant.order(
                [{"kind": "revise", "part": part, "revision": "A", "characteristics": lines}], key=part, by="ana"
            )

    def hold(self, part: str) -> None:
        self.plant.order([{"kind": "hold", "part": part, "ref": "NCR-1", "text": "wait"}], key=f"{part}!", by="ana")


@contextmanager
def open_shop(folder: Path) -> Iterator[Shop]:
    with ExitStack() as ending:
        yield Shop(folder, ending)
