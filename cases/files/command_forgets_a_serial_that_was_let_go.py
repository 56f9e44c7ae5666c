"""A tablet has loaded a file of the part 2026-0012, whose name could be a range, and has let go of that part.

Right: `twinlaw record` still knows the part, and takes the file again as a repeat.
"""

import twin
from entries import photo
from nodes import status_of
from outcome import attempt, given, verdict, within

with twin.fleet() as fleet:
    plant, _ = fleet.plants(2)
    tablet, file = fleet.enrol("tablet").start(options=["--disk-budget", "4MiB"]), fleet.root / "a.csv"
    file.write_text("Serial,Char,Value,Upper\n2026-0012,C1,10.00,11\n")
    twin.cli("record", "--data", tablet.data, file, "--one-serial")
    others = [f"OTHER-{number}" for number in range(20)]

    def has_let_go() -> bool:
        if others:
            tablet.record([photo(others.pop(), 200_000)[0]])
        attempt(lambda: tablet.sync(plant))
        return status_of(tablet, "2026-0012") == "deferred"

    given(within(120, has_let_go, 0.2), "the tablet did not let go")
    done = twin.cli("record", "--data", tablet.data, file, check=False)
    verdict(done.returncode == 0, f"the command exits with {done.returncode} {done.stderr.decode().strip()}")
