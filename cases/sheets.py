"""Takes inspection files through a real plant and tablet: plan, record, release.

A case gives `run` a function of a `Shop`. File names are those in the `inputs` folder beside the case.
It exits with 0 if the product is right, 1 if not (the last line says why), and 2 if the case itself broke.
"""

import json
import os
import shutil
import subprocess
import sys
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import outcome
import twin

INPUTS = Path(sys.argv[0]).resolve().parent / "inputs"


class Wrong(Exception):
    """The product is at fault."""


def expect(holds: object, fault: str) -> None:
    if not holds:
        raise Wrong(fault)


def one_line(output: bytes) -> str:
    return " ".join(output.decode(errors="replace").replace(f"{INPUTS}/", "").split())


def command(*args: object) -> subprocess.CompletedProcess[bytes]:
    """Runs a twinlaw command that has to succeed."""
    done = twin.cli(*args, check=False)
    cause = one_line(done.stderr.strip().partition(b"\n")[0])
    expect(done.returncode == 0, f"twinlaw {args[0]} exits with {done.returncode}: {cause}")
    return done


def refusal(done: subprocess.CompletedProcess[bytes], file: str) -> str | None:
    """The message with which a file was refused, or None if it loaded. A crash is neither."""
    if done.returncode == 0:
        return None
    message = one_line(done.stderr)
    expect(done.returncode == 1 and message, f"{file} is neither loaded nor refused: exit {done.returncode}, {message}")
    return message


def path(file: str) -> Path:
    # A missing input must not pass for a refusal.
    return (INPUTS / file).resolve(strict=True)


class Shop:
    """One plant, and one tablet that follows everything and is offline between syncs."""

    def __init__(self, fleet: twin.Fleet) -> None:
        self.fleet = fleet
        (self.plant,) = fleet.plants(1)
        self.tablet = self.new_tablet()

    def new_tablet(self) -> twin.Node:
        tablet = self.fleet.tablet()
        command("follow", "--data", tablet.data, "--all")
        tablet.sync(self.plant)
        return tablet

    def sync(self) -> None:
        self.tablet.sync(self.plant)

    def order(self, *steps: twin.Json) -> None:
        receipt = self.plant.order(*steps)
        expect(receipt["verdict"] == "accepted", f"a sound {steps[0]['kind']} is rejected: {receipt.get('reason')}")
        self.sync()

    def plan(self, part: str, file: str | None) -> str | None:
        """Gives the part the file's plan, and returns the refusal if there is one.

        With no file, or a refused one, the plan is empty. Results then have to stand on their own limits.
        """
        steps, refused = [{"kind": "revise", "part": part, "revision": "A", "characteristics": []}], None
        if file:
            options = ["--part", part, "--revision", "A", "--key", uuid.uuid4().hex, "--by", "quality-1"]
            done = twin.cli("plan", path(file), *options, check=False)
            if not (refused := refusal(done, file)):
                steps = json.loads(done.stdout)["steps"]
        self.order(*steps)
        return refused

    def record(self, file: str, *options: str, sync: bool = True) -> str | None:
        """Records the file on the tablet, and returns the refusal if there is one."""
        refused = refusal(twin.cli("record", "--data", self.tablet.data, path(file), *options, check=False), file)
        if sync:
            self.sync()
        return refused

    def load(self, part: str, results: str, *options: str, plan: str | None, sync: bool = True) -> None:
        """Plans and records files that have to load."""
        refused = self.plan(part, plan)
        expect(not refused, f"the sound plan {plan} is refused: {refused}")
        refused = self.record(results, *options, sync=sync)
        expect(not refused, f"the sound file {results} is refused: {refused}")

    def status(self, part: str) -> str:
        return self.plant.reading(part)["status"]

    def release(self, part: str) -> None:
        receipt = self.plant.order({"kind": "release", "part": part})
        status = self.status(part)
        expect(status == "released", f"the good part {part} reads {status}, not released: {receipt.get('reason')}")
        self.sync()

    def must_not_release(self, part: str, although: str) -> None:
        self.plant.order({"kind": "release", "part": part})
        expect(self.status(part) != "released", f"{part} is released, although {although}")

    def bad(self, part: str, results: str, *options: str, plan: str | None, although: str) -> None:
        """The results have to be refused, or else keep the part from release."""
        self.plan(part, plan)
        if not self.record(results, *options):
            self.must_not_release(part, although)

    def good(self, part: str, results: str, *options: str, plan: str | None) -> None:
        """The files have to load, and the part has to be released."""
        self.load(part, results, *options, plan=plan)
        self.release(part)

    def rework(self, part: str) -> None:
        """Sends each of the part's open findings to rework."""
        for finding in self.plant.reading(part)["open_findings"]:
            self.order({"kind": "dispose", "part": part, "finding": finding["id"], "verdict": "rework"})

    def void(self, part: str, gauge: str) -> None:
        self.order({"kind": "void", "part": part, "gauge": gauge, "text": "out of calibration"})

    def measured(self, part: str) -> None:
        """Plans a part and measures it in tolerance, with no file."""
        self.order(twin.plan(part))
        self.tablet.record([twin.measure(part, "C1", "10.00")])
        self.sync()

    def crack(self, part: str) -> None:
        """Makes a released part an escape."""
        self.tablet.record([{"kind": "flag", "part": part, "code": "crack", "text": "found after release"}])
        self.sync()
        expect(self.status(part) == "escape", f"{part} is flagged after its release, and is no escape")

    def assemble(self, assembly: str, component: str) -> None:
        """Releases an assembly with one good component."""
        self.measured(component)
        self.release(component)
        self.measured(assembly)
        self.order({"kind": "install", "part": component, "assembly": assembly})
        self.release(assembly)

    def export(self, part: str, *options: str) -> Path:
        file = self.fleet.root / f"{uuid.uuid4().hex}.export"
        command("export", "--data", self.plant.data, part, *options, "--output", file)
        return file


def same_caveat(plain: Path, export: Path, *words: str, about: str) -> None:
    """The Python verifier has to say `words` of `export`, as `twinlaw replay` does, and not of `plain`."""
    verifier = os.environ.get("TWINLAW_VERIFIER") or shutil.which("twinlaw-verifier")
    if not verifier:
        raise FileNotFoundError("install verifier/, and set TWINLAW_VERIFIER or put twinlaw-verifier on PATH")

    def says(done: subprocess.CompletedProcess[bytes]) -> bool:
        return all(word.lower() in one_line(done.stderr).lower() for word in words)

    def verify(file: Path) -> subprocess.CompletedProcess[bytes]:
        done = subprocess.run([verifier, file], capture_output=True, check=False, timeout=120)
        expect(done.returncode == 0, f"the verifier fails on a valid export: {one_line(done.stderr)[-120:]}")
        return done

    replayed, verified = command("replay", export), verify(export)
    expect(says(replayed), f"twinlaw replay says nothing of {about}")
    expect(verified.stdout == replayed.stdout, "the verifier's reading is not that of twinlaw replay")
    expect(says(verified), f"the verifier says nothing of {about}, and twinlaw replay does")
    expect(not says(verify(plain)), f"the verifier speaks of {about} where there is none")


def run(case: Callable[[Shop], object]) -> NoReturn:
    try:
        with twin.fleet() as fleet:
            case(Shop(fleet))
    except Wrong as fault:
        outcome.verdict(False, str(fault))
    except SystemExit as stop:
        outcome.given(False, str(stop.code))
    outcome.verdict(True, "as it should be")
