"""A plant logs all that it can, and the address of its S3 server has a password. Nothing listens there.

Right: the log has neither that password nor a key. With CONTROL=1 the address has no password.
"""

import os
from pathlib import Path

import twin
from outcome import verdict

USER = "" if os.environ.get("CONTROL") == "1" else "plant:hush-password@"

with twin.fleet() as fleet:
    plant = fleet.enrol("plant")
    secrets = {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "hush-key", "AWS_SESSION_TOKEN": "hush-token"}
    env = secrets | {"AWS_ENDPOINT_URL_S3": f"http://{USER}{twin.free_address()}"}
    plant.launch(options=["--archive", "s3://bucket/eras", "--log", "trace"], env=env)
    twin.until(lambda: plant.status()["archive"]["places"][0]["problem"], "the plant tries its archive")
    lines = [line for line in Path(f"{plant.data}.log").read_text().splitlines() if "hush" in line]
    verdict(not lines, f"{len(lines)} lines of the log have a secret")
