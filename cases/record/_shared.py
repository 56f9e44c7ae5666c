"""What these cases share."""

import contextlib
import json
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import twin
from outcome import attempt, given
from twin import Fleet, Json, Node

CONTROL = os.environ.get("CONTROL") == "1"


@contextlib.contextmanager
def fleet() -> Iterator[Fleet]:
    """As `twin.fleet`, but a failure while setting up is the case's own."""
    try:
        with twin.fleet() as made:
            yield made
    except SystemExit as end:
        given(not isinstance(end.code, str), str(end.code))
        raise


def keyed(node: Node, key: str, *steps: Json, **fields: object) -> Json:
    """The receipt, or the error."""
    body = json.dumps({"key": key, "by": "quality-1", "steps": steps, **fields}).encode()
    return attempt(lambda: json.loads(node.call("POST", "orders", body)))


def backup(node: Node, name: str = "backup") -> Path:
    twin.cli("backup", "--data", node.data, "--output", node.data.parent / name)
    return node.data.parent / name


def restore(node: Node, source: Path) -> None:
    node.kill()
    shutil.rmtree(node.data)
    twin.cli("restore", source, "--data", node.data)


def shows(node: Node, part: str, entry: str) -> bool:
    return entry in {line["id"] for line in node.trail(part)}
