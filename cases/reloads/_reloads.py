"""Loading small sheets at a tablet that may have been wiped or restored."""

import base64
import json
import os

import twin
from nodes import wipe
from outcome import attempt, verdict

CONTROL = os.environ.get("CONTROL") == "1"
SYNC_FIRST = "does not have its earlier loads back"


def try_call(tablet: twin.Node, plant: twin.Node, text: str, mode: str, key: str | None = None) -> twin.Json:
    """Loads a file. If the refusal says to sync first, it does so and repeats the call."""
    body = json.dumps({"name": "sheet.csv", "base64": base64.b64encode(text.encode()).decode(), "mode": mode}).encode()

    def post() -> twin.Json:
        headers = {"Idempotency-Key": key} if key else {}
        return dict(attempt(lambda: json.loads(tablet.call("POST", "files", body, headers=headers))))

    if SYNC_FIRST not in (answer := post()).get("detail", ""):
        return answer
    tablet.sync(plant)
    return post()


def call(tablet: twin.Node, plant: twin.Node, text: str, mode: str, key: str | None = None) -> None:
    """The same, but any other refusal fails the case."""
    if "http" in (answer := try_call(tablet, plant, text, mode, key)):
        verdict(False, f"a load is refused: {answer['detail']}")


def sheet(*rows: str) -> str:
    """A row is a part, a characteristic and a value."""
    return "part,characteristic,value,lower,upper\n" + "".join(f"{row},9.95,10.05\n" for row in rows)


def load(tablet: twin.Node, plant: twin.Node, mode: str, *rows: str, key: str | None = None) -> None:
    call(tablet, plant, sheet(*rows), mode, key)


def reload(tablet: twin.Node, plant: twin.Node, *rows: str) -> None:
    """Loads a sheet with no option. If the tablet asks what it is, it says that the sheet is an old one."""
    if try_call(tablet, plant, sheet(*rows), "plain").get("code") == "may-be-recorded":
        load(tablet, plant, "only-new", *rows)


def record(tablet: twin.Node, plant: twin.Node, *arguments: object, if_asked: str | None = None) -> None:
    """As `call`, with the command. If the synced tablet asks what the file is, it answers with the option `if_asked`."""
    done = twin.cli("record", "--data", tablet.data, *arguments, check=False)
    if SYNC_FIRST.encode() in done.stderr:
        tablet.sync(plant)
        done = twin.cli("record", "--data", tablet.data, *arguments, check=False)
        if done.returncode and if_asked and if_asked.encode() in done.stderr:
            done = twin.cli("record", "--data", tablet.data, *arguments, if_asked, check=False)
    if done.returncode:
        verdict(False, f"a load is refused: {done.stderr.decode().strip()}")


def sync_and_wipe(tablet: twin.Node, plant: twin.Node) -> None:
    tablet.sync(plant)
    if not CONTROL:
        wipe(tablet)
        tablet.start()
