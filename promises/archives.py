"""Faults of the two folder archives, and what an operator does with the archives in the end."""

import hashlib
import random
import shutil
from pathlib import Path

from nodes import Fleet, Node, cli, now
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
    return file.exists() and hashlib.sha256(file.read_bytes()).hexdigest() == file.name


class Archives:
    def __init__(self, fleet: Fleet, rng: random.Random) -> None:
        self.fleet, self.rng, self.places = fleet, rng, fleet.archives
        self.faults: list[Json] = []
        self.truths: dict[Path, bytes] = {}

    def note(self, fault: str, places: list[Path], **more: object) -> None:
        event = {"is": "fault", "fault": fault, "t": now(), "places": [place.name for place in places], **more}
        self.fleet.events.append(event)
        self.faults.append(event)

    def vanish(self, places: list[Path]) -> None:
        """Until the heal, each is gone, or is the empty folder that its share was mounted on."""
        self.note("archive-gone", places)
        for place in places:
            place.rename(place.with_suffix(".away"))
            if self.rng.random() < 0.5:
                place.mkdir(exist_ok=True)

    def rot(self) -> None:
        """Files are spoiled for good. Each name can rot in only one of the archives, and only if the other has it."""
        count = 0
        for n, (place, other) in enumerate((self.places, self.places[::-1])):
            files = sorted([*place.glob("objects/*/[0-9a-f]*"), *place.glob("eras/0*")])
            for file in (it for it in files if int(it.name[-1], 16) % 2 == n and self.rng.random() < 0.3):
                if (other / file.relative_to(place)).exists():
                    spoil(file, files, self.rng)
                    count += 1
        self.note("archive-rot", [], files=count)

    def lie(self) -> None:
        """Until the heal, both copies of half of the objects are wrong."""
        self.note("archive-lies", self.places)
        files = sorted(self.places[0].glob("objects/*/[0-9a-f]*"))
        for name in (file.relative_to(self.places[0]) for file in files if self.rng.random() < 0.5):
            for file in (place / name for place in self.places if is_sound(place / name)):
                self.truths[file] = file.read_bytes()
                spoil(file, files, self.rng)

    def harm(self, both: bool = False) -> None:
        draw = self.rng.random() * (0.4 if both else 1)
        if self.faults:
            return
        if draw < 0.15:
            self.lie()
        elif draw < 0.7:
            self.vanish(self.places if draw < 0.4 else [self.rng.choice(self.places)])
        else:
            self.rot()

    def heal(self) -> None:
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
    archive = plant.status().get("archive")
    return not archive or archive["store_bytes"] <= archive["budget_bytes"] and not archive["stalled"]


def mend(fleet: Fleet) -> None:
    """After a `mend`, each archive must be whole by itself."""
    runs = [["mend", *fleet.archive_options()], *(["verify", "--archive", str(place)] for place in fleet.archives)]
    for words in runs:
        done = cli("archive", *words, "--fleet", fleet.plants[0].status()["fleet"])
        said = (done.stdout + done.stderr)[-600:].decode()
        fleet.events.append({"is": "archive-command", "verb": words[0], "exit": done.returncode, "said": said})
