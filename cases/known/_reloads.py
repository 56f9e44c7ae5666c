"""Loading small sheets through the API."""

import base64
import json
import os

import twin
from nodes import wipe

CONTROL = os.environ.get("CONTROL") == "1"


def load(tablet: twin.Node, mode: str, *rows: str, key: str | None = None) -> None:
    """A row is a part, a characteristic and a value."""
    text = "part,characteristic,value,lower,upper\n" + "".join(f"{row},9.95,10.05\n" for row in rows)
    call = {"name": "sheet.csv", "base64": base64.b64encode(text.encode()).decode(), "mode": mode}
    tablet.call("POST", "files", json.dumps(call).encode(), headers={"Idempotency-Key": key} if key else {})


def sync_and_wipe(tablet: twin.Node, plant: twin.Node) -> None:
    tablet.sync(plant)
    if not CONTROL:
        wipe(tablet)
        tablet.start()
