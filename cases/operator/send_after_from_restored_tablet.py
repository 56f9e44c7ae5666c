"""A suffix file moves history, and `--after` only makes it smaller.

A tablet with no link to a plant delivers by file, with `frontier`, `send --after` and `receive`. It is backed up, delivers
five more shifts, and is restored. Then it records a failure and gives it to a colleague's tablet for safety, records some
more, and delivers in the same way, twice.

Right: the plant has the failure, or `send` fails and says to leave `--after` out.
Wrong: `send` exits 0 with a file that lacks the failure, and no such file can be admitted.
CONTROL=1 leaves `--after` out after the restore.
"""

# expect: fail

from _tools import CONTROL, restored, text

import twin
from nodes import status_of
from outcome import verdict

with twin.fleet() as fleet:
    (plant,), tablet = fleet.plants(1), fleet.tablet()
    theirs, file = fleet.root / "theirs.json", fleet.root / "history.suffix"

    def deliver(after: bool) -> str:
        for path in (theirs, file):
            path.unlink(missing_ok=True)
        twin.cli("frontier", "--data", plant.data, "--output", theirs)
        sent = twin.cli(
            "send", "--data", tablet.data, *(["--after", theirs] if after else []), "--output", file, check=False
        )
        if sent.returncode:
            verdict(b"--after" in sent.stderr, "send: " + text(sent))
        return f"{file.stat().st_size} bytes, " + text(twin.cli("receive", "--data", plant.data, file, check=False))

    for n in range(6):
        tablet.record([twin.measure("P", "C1", "10.00")])
        deliver(True)
        if n == 0:
            twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup")
    tablet.kill()
    tablet = restored(fleet, fleet.root / "backup", "restored").start()
    tablet.record([twin.measure("P", "C1", "11.00") | {"verdict": "fail"}])
    tablet.sync(fleet.tablet())
    tablet.record([twin.measure("Q", "C1", "10.00")])
    answers = [deliver(not CONTROL) for _ in range(2)]
    print(*answers, sep="\n")
    verdict(
        status_of(plant, "P") == "nonconforming",
        f"after two files, the part with the failure reads {status_of(plant, 'P')}",
    )
