"""A tablet gets one malformed body of 48 MB, under a fifth of the limit. It is one line, of lists of small objects.

It must be refused with 400 or 413. limits.md gives 512 MiB for all large bodies in memory, so the tablet must stay under 1 GiB.

CONTROL=1 sends the same objects in one flat list.
"""

# expect: fail

import os

from _memory import peak_mib

import twin
from outcome import reply, verdict

objects = b",".join([b'{"":0}'] * 99_999)
lists = [objects if os.environ.get("CONTROL") else b"[" + objects + b"]"] * 69
body = b"[" + b",".join(lists) + b"]\n"

with twin.fleet() as fleet:
    tablet = fleet.tablet()
    answer = reply(lambda: tablet.call("POST", "patches", body, "application/x-ndjson"))
    if not answer.startswith(("400", "413")):
        verdict(False, f"the body got: {answer}")
    peak = peak_mib(tablet)
    verdict(peak < 1024, f"a body of {len(body) // 1_000_000} MB got {answer}, and the tablet took {peak} MiB")
