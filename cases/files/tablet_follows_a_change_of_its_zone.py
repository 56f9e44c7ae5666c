"""A running tablet's zone is put right, from UTC to Tokyo, after one load. A file that TZ names stands for /etc/localtime.

It then loads a value from nine hours before its gauge's recall ended.
Right: the value is void, or its file is refused. With CONTROL=1 the tablet restarts after the change.
"""

import base64
import json
import os
import struct

from _bench import CONTROL, recall_and_end

import sheets
import twin
from outcome import attempt


def zone_file(hours: int) -> bytes:
    """A TZif file of version 1, with one offset and no transitions."""
    return struct.pack(">4s16x6ll2B4s", b"TZif", 0, 0, 0, 0, 1, 4, hours * 3600, 0, 0, b"ZZZ")


def case(shop: sheets.Shop) -> None:
    def post(part: str, time: str) -> None:
        text = f"Serial,Char,Value,Gauge,Timestamp\n{part},C1,10.00,G-7,{time}\n"
        body = {"name": f"{part}.csv", "base64": base64.b64encode(text.encode()).decode()}
        shop.tablet.call("POST", "files", json.dumps(body).encode())

    def restart() -> None:
        shop.tablet.kill()
        shop.tablet.start(env={**os.environ, "TZ": f":{zone}"})

    zone = shop.fleet.root / "localtime"
    zone.write_bytes(zone_file(0))
    restart()
    shop.order(twin.plan("P0"), twin.plan("P1"))
    post("P0", "2026-03-02 10:00:00")
    zone.write_bytes(zone_file(9))
    if CONTROL:
        restart()
    after = recall_and_end(shop, "G-7")
    attempt(lambda: post("P1", after.removesuffix("Z")))
    shop.sync()
    shop.must_not_release("P1", "its only value was taken nine hours before its gauge's recall ended")


sheets.run(case)
