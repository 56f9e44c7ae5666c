"""The load of an inspection file about one part, as it is sent and recorded."""

import base64
import json
import random

from nodes import Node, sha
from record import Json


def load_file(tablet: Node, rng: random.Random, part: str, text: str, **more: object) -> Json:
    """Each load has a new name. Half of them keep the file."""
    name, data = f"{rng.getrandbits(48):x}.csv", text.encode()
    body = {"name": name, "base64": base64.b64encode(data).decode(), "options": {"one_serial": True}} | more
    body |= {"keep": True} if rng.random() < 0.5 else {}
    stamp, answer = tablet.call("POST", "files", body)
    told = {
        "part": part,
        "file_name": name,
        "file_sha256": sha(data),
        "photo": body.get("keep") and sha(b"tl1b" + data),
    }
    event = stamp | told | {"is": "file-load", "ids": json.loads(answer)["ids"] if stamp["code"] == 200 else []}
    tablet.events.append(event)
    return event
