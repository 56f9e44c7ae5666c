"""A file that an earlier release loaded is refused after the upgrade, and each option then reads it rightly.

Those releases kept no text of a file, and read less of it: 0.1.0 kept only the verdict of a QIF
flatness that has just a least and a greatest value.

Right: a withdrawn result stays so under any name, `--only-new` saves only a log's new row, and `--replace` leaves each
value once, as it is read now.
"""

# needs: earlier releases

import _qif

import twin
from outcome import given, verdict
from releases import earlier_release

FLATNESS = _qif.characteristic("Flatness", "<ToleranceValue>0.05</ToleranceValue>")
LOG = "Serial,Char,Result\nL1,leak,FAIL\n"
SHEET = "Serial,Char,Value,Lower,Upper,Lot\nT1,C1,10.01,9.95,10.05,L-7\nT1,C1,10.02,9.95,10.05,L-7\n"
# The first release dated both rows at their load, and the second dated that of DFQ at the end of its day.
TIMED = {
    "timed.csv": "Serial,Char,Value,Timestamp\nD1,C1,10.01,2026-03-02 07:01:11\n",
    "timed.dfq": "K0100 1\nK2001/1 C1\nK0001/1 10.01\nK0004/1 2026-03-02/07:01:11\nK0014/1 D2\n",
}
EXTREMES = "Serial,Char,Value,Measured Max,Gauge\nX1,C1,10.01,10.03,Mic G-1\n"


def flatness(part: str, status: str) -> str:
    result = _qif.results(part, "0.01", kind="Flatness").replace("PASS</Char", f"{status}</Char")
    extremes = "<MaxValue>0.02</MaxValue><MinValue>0.01</MinValue>"
    return _qif.document(FLATNESS, result.replace("<Value>0.01</Value>", extremes))


def check(fleet: twin.Fleet, release: str) -> None:
    def load(name: str, text: str, *options: str) -> str:
        """Returns the refusal, if there is one."""
        (fleet.root / name).write_text(text)
        done = twin.cli("record", "--data", tablet.data, fleet.root / name, *options, check=False)
        return done.stderr.decode() if done.returncode else ""

    def measures(part: str) -> list[twin.Json]:
        return [entry for entry in tablet.trail(part) if entry["kind"] == "measure"]

    def demand(holds: object, fault: str) -> None:
        if not holds:
            verdict(False, f"after {release}, {fault}")

    files = {"P.qif": flatness("P", "PASS"), "F.qif": flatness("F", "FAIL"), "log.csv": LOG, "sheet.csv": SHEET}
    files |= TIMED
    files |= {"extremes.csv": EXTREMES} if release == "TWINLAW_LAST" else {}
    with earlier_release(release):
        tablet = fleet.tablet()
        for name, text in files.items():
            given(not (refused := load(name, text)), f"{release} refuses {name}: {refused}")
    tablet.kill()
    tablet.start()
    for part in "PF":
        tablet.record([{"kind": "correct", "part": part, "target": it["id"], "text": "-"} for it in measures(part)])

    before = tablet.status()["entries"]
    for name, text in files.items():
        for copy in (name, f"copy-{name}"):
            demand("--replace" in load(copy, text), f"{copy} is not refused")
    for name in files.keys() - {"F.qif"}:
        demand(not load(name, files[name], "--only-new"), f"{name} is refused with --only-new")
    demand(tablet.status()["entries"] == before, "an old row is saved again")

    demand("--only-new" in load("log.csv", LOG + "L2,leak,PASS\n"), "an old failure in a grown log raises no doubt")
    load("log.csv", LOG + "L2,leak,PASS\n", "--only-new")
    demand([len(measures("L1")), len(measures("L2"))] == [1, 1], "a row of a grown log is not there once")

    demand(not load("sheet.csv", SHEET.replace("10.02", "10.04"), "--replace"), "a corrected sheet is refused")
    counting = tablet.reading("T1")["measurements"]["C1"]
    demand((counting["count"], counting["max"]) == (2, "10.04"), f"a corrected sheet leaves {counting}")


with twin.fleet() as fleet:
    for release in ("TWINLAW_OLD", "TWINLAW_PREVIOUS", "TWINLAW_LAST"):
        check(fleet, release)
    verdict(True, "each file counts once")
