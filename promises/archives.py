"""Faults of the two archives, and what an operator does with the archives in the end."""

import hashlib
import json
import os
import random
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from net import REFUSING, SILENT
from nodes import Fleet, Node, cli, cli_or_fail, now, sha
from record import Json


def spoil(file: Path, others: list[Path], rng: random.Random) -> None:
    data, draw = bytearray(file.read_bytes()), rng.random()
    if draw < 0.25:
        return file.unlink()
    if draw < 0.4:
        data = bytearray(other.read_bytes() if (other := rng.choice(others)).exists() else b"")
    elif draw < 0.6:
        del data[rng.randrange(len(data) + 1) :]
    else:
        for place in range(rng.randrange(min(len(data), 3_000) + 1), len(data), 3_000):
            data[place] ^= 1 << rng.randrange(8)
    file.write_bytes(data)


def is_sound(file: Path) -> bool:
    prefix = b"tl1b" if file.parts[-3] == "photos" else b""
    return file.exists() and sha(prefix + file.read_bytes()) == file.name


def contents(place: Path) -> list[Path]:
    """Its objects and photos."""
    return sorted(file for kind in ("objects", "photos") for file in place.glob(f"{kind}/*/{'[0-9a-f]' * 64}"))


class Archives:
    def __init__(self, fleet: Fleet, rng: random.Random) -> None:
        self.fleet, self.rng, self.places = fleet, rng, fleet.archives
        self.faults: list[Json] = []
        self.truths: dict[Path, bytes] = {}
        self.unstruck: list[int] = []
        self.garbled = Path(
            f"{fleet.slow_paths}-garbled"
        )  # It has an entry for each file that `trouble.c` has garbled.

    def note(self, fault: str, places: list[Path], **more: object) -> None:
        event = {"is": "fault", "fault": fault, "t": now(), "places": [place.name for place in places], **more}
        self.fleet.events.append(event)
        self.faults.append(event)

    def vanish(self, places: list[Path]) -> None:
        """Until the heal, each is gone, or is the empty folder that its share was mounted on. A bucket refuses, or is silent."""
        self.note("archive-gone", places)
        if self.fleet.theme.buckets:
            return self.fleet.net.tell("stall", {place.name: self.rng.choice([REFUSING, SILENT]) for place in places})
        for place in places:
            place.rename(place.with_suffix(".away"))
            if self.rng.random() < 0.5:
                place.mkdir(exist_ok=True)

    def slow(self, places: list[Path], seconds: float) -> None:
        """Until the heal, each opening of a file, or each answer of a bucket, takes that long."""
        self.note("archive-slow", places, seconds=seconds)
        self.fleet.net.tell("stall", {place.name: seconds for place in places})
        self.fleet.slow_paths.write_text(f"{seconds * 1000:.0f} {os.path.commonprefix(places)}")

    def spoil_writes(self, place: Path, fate: str) -> None:
        """Until the heal it is "full", "unsynced" or "garbled". It can still be read, so this excuses no refusal."""
        self.note(f"archive-{fate}", [place])
        self.garbled.mkdir(exist_ok=True)
        self.fleet.slow_paths.write_text(f"{fate} {place / 'objects' if fate == 'garbled' else place}")

    def mount_instead(self, place: Path, files: dict[str, str]) -> None:
        """Until the heal, its path has only these files."""
        self.note("archive-gone", [place], instead=list(files))
        place.rename(place.with_suffix(".away"))
        place.mkdir(exist_ok=True)
        for name, text in files.items():
            (place / name).write_text(text)

    def put_back(self, place: Path) -> None:
        """It loses what it got in the last 15 s, but for objects and photos that have no other sound copy."""
        self.note("archive-behind", [place])
        (other,), since = set(self.places) - {place}, time.time() - 15
        for file in [*place.glob("eras/[0l]*"), *contents(place)]:
            if file.stat().st_mtime > since and (
                file.parent.name == "eras" or is_sound(other / file.relative_to(place))
            ):
                file.unlink()

    def strike(self) -> None:
        """One archive is bare, another fleet's, full, unsynced, hanging or behind. Each comes once in six strikes."""
        place, label = self.rng.choice(self.places), f"fleet {'ab' * 32}\nplace {'cd' * 32}\n"
        strikes: list[Callable[[], None]] = [
            lambda: self.mount_instead(place, {}),
            lambda: self.mount_instead(place, {"id": f"{label}check {hashlib.sha256(label.encode()).hexdigest()}\n"}),
            lambda: self.spoil_writes(place, "full"),
            lambda: self.spoil_writes(place, "unsynced"),
            lambda: self.slow([place], 60),
            lambda: self.put_back(place),
        ]
        self.unstruck = self.unstruck or self.rng.sample(range(len(strikes)), len(strikes))
        strikes[self.unstruck.pop()]()

    def replace(self) -> None:
        """One folder is lost for good, and an empty one takes its place. The operator fills it while the plants work."""
        place = self.rng.choice(self.places)
        command(self.fleet, "mend")  # Otherwise what has rotted in the other would have no copy.
        self.note("archive-gone", [place], is_replaced=True)
        lost = place.rename(place.with_suffix(".lost"))
        place.mkdir(exist_ok=True)
        time.sleep(8)
        shutil.rmtree(lost)
        command(self.fleet, "mend")

    def rot(self) -> None:
        """Files are spoiled for good. Each name can rot in only one of the archives, and only if the other has it."""
        count = 0
        for n, (place, other) in enumerate((self.places, self.places[::-1])):
            files = sorted([*contents(place), *place.glob("eras/0*")])
            for file in (it for it in files if int(it.name[-1], 16) % 2 == n and self.rng.random() < 0.3):
                if (other / file.relative_to(place)).exists():
                    spoil(file, files, self.rng)
                    count += 1
        self.note("archive-rot", [], files=count)

    def lie(self) -> None:
        """Until the heal, both copies of half of the objects and photos are wrong."""
        self.note("archive-lies", self.places)
        files = contents(self.places[0])
        for name in (file.relative_to(self.places[0]) for file in files if self.rng.random() < 0.5):
            for file in (place / name for place in self.places if is_sound(place / name)):
                self.truths[file] = file.read_bytes()
                spoil(file, files, self.rng)

    def harm(self, both: bool = False) -> None:
        draw = self.rng.random() * (0.4 if both else 1)
        if self.faults or not self.fleet.theme.storms_harm_archives:
            return
        if draw < 0.15 and not self.fleet.theme.buckets:
            self.lie()
        elif draw < 0.7:
            self.vanish(self.places if draw < 0.4 else [self.rng.choice(self.places)])
        else:
            self.rot()

    def heal(self) -> None:
        self.fleet.net.tell("stall", {})
        self.fleet.slow_paths.unlink(missing_ok=True)
        for place in self.places:
            while (away := place.with_suffix(".away")).exists():
                try:
                    away.rename(place)
                except OSError:  # A share that is mounted again hides what was written under it.
                    shutil.rmtree(place, ignore_errors=True)
        while self.truths:
            file, data = self.truths.popitem()
            (draft := self.fleet.root / "truth").write_bytes(data)
            draft.rename(file)
        while self.faults:
            self.faults.pop()["until"] = now()


def has_settled(plant: Node) -> bool:
    archive = (status := plant.status()).get("archive")
    is_within = archive and archive["store_bytes"] <= archive["budget_bytes"] and not archive["stalled"]
    return not archive or bool(is_within) and not status["photos_unarchived"]


def command(fleet: Fleet, verb: str, *only: Path) -> None:
    done = cli_or_fail("archive", verb, *fleet.archive_options(*only), "--fleet", fleet.id)
    said = (done.stdout + done.stderr).decode()
    fleet.events.append({"is": "archive-command", "verb": verb, "t": now(), "exit": done.returncode, "said": said})


def mend(fleet: Fleet) -> None:
    """After a `mend`, each archive must be whole by itself."""
    command(fleet, "mend")
    for place in fleet.archives:
        command(fleet, "verify", place)
        if not fleet.theme.buckets:
            sound = [file.name for file in place.glob("photos/*/*") if is_sound(file)]
            fleet.events.append({"is": "photo-folder", "place": place.name, "sound": sound})


def export(fleet: Fleet, place: Path, signer: Node, part: str) -> None:
    """Exports a part from one archive, replays that, and reads the part at a plant at the same basis."""
    stamp, file = {"node": place.name, "t0": now()}, fleet.root / f"archived-{sha(part.encode())[:12]}"
    made = cli("archive", "export", *fleet.archive_options(place), "--data", signer.data, "--output", file, part)
    event: Json = stamp | {"is": "archived", "part": part, "basis": None, "said": made.stderr.decode()}
    if not made.returncode:
        done = cli("replay", file, "--fleet", fleet.id)
        event |= {"basis": json.loads(done.stdout or "{}").get("basis"), "said": done.stderr.decode()}
        fleet.events.append(event | {"is": "export", "exit": done.returncode, "sha": sha(done.stdout)})
        event["is_read"] = event["basis"] and fleet.plants[0].read(part, basis=event["basis"])["code"] == 200
    fleet.events.append(event)
