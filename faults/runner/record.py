"""Writes one host's record: JSON Lines, in a new file for each start. faults/README.md lists the events."""

import hashlib
import json
import time
from pathlib import Path

from .plan import Json


class Record:
    def __init__(self, folder: Path, host: int) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._earlier = sorted(folder.glob(f"record-{host}-*.jsonl"))
        self.session = f"{host}-{len(self._earlier):03}"
        self._file = (folder / f"record-{self.session}.jsonl").open("ab", buffering=0)
        self._known: set[str] = set()

    def write(self, event: str, **fields: object) -> None:
        line = json.dumps({"event": event, "t": time.time(), **fields}, separators=(",", ":"))
        # One appending write, which the kernel keeps whole. Behind a lock, a crowd's threads would queue for seconds.
        self._file.write(line.encode() + b"\n")

    def intern(self, text: str) -> list[str]:
        """Names each line of an answer by its hash, and writes the lines that are new. Trails repeat themselves."""
        lines = text.split("\n")
        names = [hashlib.blake2b(line.encode(), digest_size=8).hexdigest() for line in lines]
        new = {name: line for name, line in zip(names, lines, strict=True) if name not in self._known}
        if new:
            self.write("lines", lines=new)
            self._known.update(new)
        return names

    def earlier_events(self) -> list[Json]:
        """What this host wrote before it was last cut short, without answers' lines."""
        events = []
        for path in self._earlier:
            with path.open() as file:
                whole = (line for line in file if line.endswith("\n") and not line.startswith('{"event":"lines"'))
                events += [json.loads(line) for line in whole]
        return events
