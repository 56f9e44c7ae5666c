"""Backups, restores and repeated orders."""

import json
import os
import shutil
from pathlib import Path

import twin
from outcome import attempt
from twin import Json, Node

CONTROL = os.environ.get("CONTROL") == "1"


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
