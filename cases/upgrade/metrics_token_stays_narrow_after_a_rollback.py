"""A plant with a token for the metrics alone is rolled back to cb3e7c20, whose operator lists and resumes the token.

Right: the token reads no history there, and works as before once the plant is upgraded again. CONTROL=1 leaves the rollback out.
"""

# needs: earlier releases

import contextlib
import http.client
import os

import twin
from outcome import given, verdict
from releases import earlier_release


def statuses(plant: twin.Node, token: str) -> list[int]:
    """Of the metrics, and of a listing."""
    found = []
    for target in ("/metrics", "/v1/parts"):
        connection = http.client.HTTPConnection(plant.api, timeout=30)
        connection.request("GET", target, headers={"Authorization": f"Bearer {token}"})
        found.append(connection.getresponse().status)
        connection.close()
    return found


with contextlib.ExitStack() as stack:
    with earlier_release("TWINLAW_FIFTH"):
        plant = stack.enter_context(twin.fleet()).lone_plant()
    plant.kill()
    token = twin.cli("token", "add", "--data", plant.start().data, "watch", "--metrics-only").stdout.decode().strip()
    given(statuses(plant, token) == [200, 403], "the token is not for the metrics alone")
    plant.kill()
    with contextlib.nullcontext() if os.environ.get("CONTROL") == "1" else earlier_release("TWINLAW_FIFTH"):
        for words in (["list"], ["resume", "watch"]):
            twin.cli("token", *words, "--data", plant.data)
        rolled_back = [statuses(plant.start(), token), statuses(plant, f"metrics-{token}")]
    plant.kill()
    upgraded = statuses(plant.start(), token)
    is_narrow = all(listing in (401, 403) for _, listing in rolled_back)
    verdict(
        is_narrow and upgraded == [200, 403], f"the token gets {rolled_back} after the rollback, and then {upgraded}"
    )
