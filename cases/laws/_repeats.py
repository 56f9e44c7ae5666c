"""Keyed calls, restores and the two verifiers."""

import json
import os
import shutil
import subprocess
import urllib.request
from pathlib import Path

import twin
from outcome import attempt, given
from twin import Json, Node

CONTROL = os.environ.get("CONTROL") == "1"


def call(tablet: Node, key: str, *patches: Json) -> Json:
    """The answer, or the error."""
    headers = {
        "Authorization": f"Bearer {tablet.token()}",
        "Content-Type": "application/x-ndjson",
        "Idempotency-Key": key,
    }
    body = "".join(json.dumps(patch) + "\n" for patch in patches).encode()
    request = urllib.request.Request(f"http://{tablet.api}/v1/patches", body, headers)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return attempt(lambda: json.load(opener.open(request, timeout=60)))


def backup(node: Node) -> Path:
    twin.cli("backup", "--data", node.data, "--output", node.data.parent / "backup")
    return node.data.parent / "backup"


def restore(node: Node, source: Path) -> None:
    node.kill()
    shutil.rmtree(node.data)
    twin.cli("restore", source, "--data", node.data)
    node.start()


def agreed(plant: Node, part: str) -> Json:
    """The plant's reading, once `replay` has given the same, and the Python verifier if there is one."""
    file, reading = plant.data.parent / "part.export", plant.reading(part)
    file.unlink(missing_ok=True)
    twin.cli("export", "--data", plant.data, part, "--basis", reading["basis"], "--output", file)
    given(json.loads(twin.cli("replay", file).stdout) == reading, "`replay` reads otherwise")
    if verifier := os.environ.get("TWINLAW_VERIFIER"):
        done = subprocess.run([verifier, file], capture_output=True, check=False)
        given(json.loads(done.stdout or "0") == reading, f"the verifier reads otherwise: {done.stderr!r}")
    return reading
