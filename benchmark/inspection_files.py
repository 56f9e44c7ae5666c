"""Writes one shift's values in the shapes that inspection files have. The same arguments give the same files."""

import argparse
import base64
import json
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from itertools import groupby
from pathlib import Path

FEATURES = ["Pinion bore", "Flange face", "Bearing seat", "Bolt circle", "Root fillet", "Slot"]
ASPECTS = ["diameter", "width", "depth", "length", "radius"]
WORDS = (
    "burr scratch near on the flange bore edge seen after deburring coating thin root blade cleaned checked again "
    "under lamp light dent within limits per sheet zone left right inner outer face thread worn fixture"
)
LOG_HEADINGS = (
    "Serial Number,Part Number,Lot,Heat,Work Order,Operation,Characteristic,Description,Nominal,+Tol,-Tol,"
    "Measured,Unit,Gauge,Inspector,Timestamp"
)
INSPECTOR = "inspector-7"


@dataclass(frozen=True)
class Characteristic:
    name: str
    description: str
    nominal: float
    tolerance: float
    gauge: str


@dataclass(frozen=True)
class Piece:
    serial: int
    number: int

    @property
    def serial_name(self) -> str:
        return f"SN{self.serial:08}"

    @property
    def part(self) -> str:
        return f"PN-{self.number}/{self.serial_name}"

    @property
    def marks(self) -> list[str]:
        """Its lot, heat and work order."""
        return [f"L24{self.serial // 25:07}", f"H{self.serial // 3 * 7919 % 10**6:06}", f"WO{self.serial // 100:07}"]


@dataclass(frozen=True)
class Value:
    piece: Piece
    of: Characteristic
    text: str
    at: datetime

    @property
    def cells(self) -> str:
        of = self.of
        return f"{of.name},{of.description},{of.nominal:.2f},{of.tolerance},-{of.tolerance},{self.text},mm"

    @property
    def patch(self) -> dict[str, object]:
        measured = {"characteristic": self.of.name, "value": self.text, "unit": "mm", "gauge": self.of.gauge}
        at = self.at.isoformat(timespec="milliseconds") + "Z"
        return {"kind": "measure", "part": self.piece.part, "by": INSPECTOR, "at": at} | measured


def drawing(number: int, has_long_names: bool) -> list[Characteristic]:
    rng, characteristics = random.Random(number), []
    for place in range(1, 126):
        name = f"C{place}"
        if has_long_names:
            name = f"OP{rng.randint(1, 4)}0_{''.join(rng.choices('ABCDEFGHKLMN', k=22))}_DATUM_A_{place}"
        description, nominal = f"{rng.choice(FEATURES)} {rng.choice(ASPECTS)}", round(rng.uniform(2, 300), 2)
        tolerance, gauge = rng.choice([0.01, 0.02, 0.05, 0.1]), f"G-{rng.randint(100, 107)}"
        characteristics.append(Characteristic(name, description, nominal, tolerance, gauge))
    return characteristics


def values(shape: str, tablet: int, count: int) -> Iterator[Value]:
    rng, at = random.Random(tablet), datetime(2024, 5, 2, 6)
    each, digits = 2 if shape == "sparse" else 125, 12 if shape == "long" else 4
    drawings = {number: drawing(number, shape == "long") for number in range(48200, 48240)}
    for index in range(count // each):
        family = 0 if shape in ("dfq", "qif") else index // (100 if each > 2 else 2500)
        piece = Piece(tablet * 100_000 + index, 48200 + (tablet * 7 + family) % 40)
        for of in drawings[piece.number][:each]:
            at += timedelta(milliseconds=rng.randrange(100, 900) if rng.random() < 0.95 else rng.randrange(3000))
            yield Value(piece, of, f"{rng.gauss(of.nominal, of.tolerance / 2.6):.{digits}f}", at)


def by_piece(shift: list[Value]) -> Iterator[tuple[Piece, list[Value]]]:
    return ((piece, list(own)) for piece, own in groupby(shift, lambda value: value.piece))


def json_lines(patches: list[dict[str, object]]) -> str:
    return "".join(json.dumps(patch) + "\n" for patch in patches)


def reference(shift: list[Value]) -> dict[str, str]:
    return {"patches.jsonl": json_lines([value.patch for value in shift])}


def log(shift: list[Value]) -> dict[str, str]:
    lines = [LOG_HEADINGS]
    for it in shift:
        piece, at = [it.piece.serial_name, str(it.piece.number), *it.piece.marks], it.at.isoformat(timespec="seconds")
        lines.append(",".join([*piece, "60", it.cells, it.of.gauge, INSPECTOR, at + "Z"]))
    return {"bench-2024-05-02.csv": "\n".join(lines) + "\n"}


def cmm(shift: list[Value]) -> dict[str, str]:
    labels = ["Serial Number", "Part Number", "Lot", "Heat", "Work Order", "Operation", "Inspector", "Gauge"]
    files = {}
    for piece, own in by_piece(shift):
        texts = [piece.serial_name, piece.number, *piece.marks, 60, INSPECTOR, "CMM2"]
        lines = [f"{label},{text}" for label, text in zip(labels, texts, strict=True)]
        lines.append(f"Inspection Date,{own[0].at.isoformat(timespec='seconds')}Z")
        lines += ["Characteristic,Description,Nominal,+Tol,-Tol,Measured,Unit", *(value.cells for value in own)]
        files[f"{piece.number}_{piece.serial_name}_OP60.csv"] = "\n".join(lines) + "\n"
    return files


def form(shift: list[Value]) -> dict[str, str]:
    lines = ["Serial No.;Part No.;Char No.;Requirement;Results;Gage;Date;Time;Comments"]
    for it in shift:
        sizes = f"Ø{it.of.nominal:.2f} ±{it.of.tolerance};{it.text}".replace(".", ",")
        remark = "OK" if it.at.microsecond < 100_000 else ""
        after = f"Mic {it.of.gauge};{it.at:%d.%m.%Y;%H:%M:%S};{remark}"
        lines.append(f"{it.piece.serial_name};{it.piece.number};{it.of.name};{sizes};{after}")
    return {"form.csv": "\r\n".join(lines) + "\r\n"}


def dfq(shift: list[Value]) -> dict[str, str]:
    first = next(by_piece(shift))[1]
    lines = [f"K0100 {len(first)}", f"K1001 {shift[0].piece.number}"]
    for place, of in enumerate((value.of for value in first), 1):
        keys = {2001: of.name, 2002: f"{of.description} {of.nominal:.2f}", 2101: f"{of.nominal:.2f}"}
        keys |= {2112: f"-{of.tolerance}", 2113: str(of.tolerance), 2142: "mm", 2401: of.gauge}
        lines += [f"K{key}/{place} {text}" for key, text in keys.items()]
    for piece, own in by_piece(shift):
        cells = (f"{it.text}\x140\x14{it.at:%d.%m.%Y/%H:%M:%S}\x140\x14#{piece.marks[0]}" for it in own)
        lines += ["\x0f".join(cells), f"K0014/0 {piece.serial_name}"]
    return {"run.dfq": "\r\n".join(lines) + "\r\n"}


def tag(name: str, *contents: object, number: int | None = None) -> str:
    attributes = "" if number is None else f" id='{number}'"
    return f"<{name}{attributes}>{''.join(map(str, contents))}</{name}>\n"


def qif(shift: list[Value]) -> dict[str, str]:
    definitions, nominals, items, results, components = [], [], [], [], []
    for place, of in enumerate((value.of for value in next(by_piece(shift))[1]), 1):
        sides = tag("MaxValue", of.tolerance), tag("MinValue", -of.tolerance), tag("DefinedAsLimit", "false")
        definitions.append(tag("DiameterCharacteristicDefinition", tag("Tolerance", *sides), number=place))
        target = tag("CharacteristicDefinitionId", place), tag("TargetValue", of.nominal)
        nominals.append(tag("DiameterCharacteristicNominal", *target, number=200 + place))
        named = tag("Name", of.name), tag("CharacteristicNominalId", 200 + place)
        items.append(tag("DiameterCharacteristicItem", *named, number=400 + place))
    unknown = tag("InspectionStatusEnum", "UNDEFINED")
    for number, (piece, own) in enumerate(by_piece(shift), 1000):
        status = tag("Status", tag("CharacteristicStatusEnum", "PASS"))
        each = ((tag("CharacteristicItemId", 400 + place), tag("Value", it.text)) for place, it in enumerate(own, 1))
        measured = tag(
            "CharacteristicMeasurements", *(tag("DiameterCharacteristicMeasurement", status, *it) for it in each)
        )
        of_piece = tag("InspectionStatus", unknown), tag("ActualComponentIds", tag("Id", number))
        results.append(tag("MeasurementResults", tag("MeasuredCharacteristics", measured), *of_piece))
        components.append(
            tag("ActualComponent", tag("SerialNumber", piece.serial_name), tag("Status", unknown), number=number)
        )
    units = tag("FileUnits", tag("PrimaryUnits", tag("LinearUnit", tag("UnitName", "mm"))))
    lists = tag("CharacteristicDefinitions", *definitions), tag("CharacteristicNominals", *nominals)
    plan = tag("Characteristics", *lists, tag("CharacteristicItems", *items))
    sets = tag("MeasurementResultsSet", *results), tag("ActualComponentSets", tag("ActualComponentSet", *components))
    body = tag("QPId", "ab-1") + units + plan + tag("Results", *sets)
    return {"results.qif": f"<QIFDocument xmlns='http://qifstandards.org/xsd/qif3'>{body}</QIFDocument>"}


def note(value: Value, text: str) -> dict[str, object]:
    return {"kind": "note", "part": value.piece.part, "by": INSPECTOR, "text": text}


def notes(shift: list[Value]) -> dict[str, str]:
    rng = random.Random(shift[0].piece.serial)
    texts = [note(value, " ".join(rng.choices(WORDS.split(), k=rng.randint(10, 55)))) for value in shift[::25]]
    return log(shift) | {"notes.jsonl": json_lines(texts)}


def photos(shift: list[Value]) -> dict[str, str]:
    rng, patches = random.Random(shift[0].piece.serial), []
    for value in shift[:: len(shift) // 20]:
        photo = {"name": "IMG.jpg", "type": "image/jpeg", "base64": base64.b64encode(rng.randbytes(10**6)).decode()}
        patches.append(note(value, "dent on the flange") | {"attachment": photo})
    return log(shift) | {"photos.jsonl": json_lines(patches)}


SHAPES: dict[str, tuple[Callable[[list[Value]], dict[str, str]], str]] = {
    "reference": (reference, "JSON Lines like the reference shift: 125 values on each part"),
    "log": (log, "one timed CSV log, with a lot, a heat, a work order, limits and a description in each row"),
    "long": (log, "the same with names of 40 characters and 12 decimals"),
    "sparse": (log, "the same with two values on each part"),
    "cmm": (cmm, "one CSV report for each part, with labels and one time"),
    "form": (form, "a CSV form with semicolons, decimal commas, limits in words, local times and remarks"),
    "dfq": (dfq, "one Q-DAS file, with a time and a batch for each value"),
    "qif": (qif, "one QIF file of results"),
    "notes": (notes, "the log, and a note of about 200 bytes for each 25 values"),
    "photos": (photos, "the log, and 20 photos of 1 MB"),
}
HELP = "shapes:\n" + "\n".join(f"  {name:10} {text}" for name, (_, text) in SHAPES.items())


def write(folder: Path, shape: str, tablet: int, count: int) -> Iterator[list[str]]:
    """Yields the arguments of `twinlaw record` for each file."""
    shift = list(values(shape, tablet, count))
    patterns = {".jsonl": [], ".qif": ["--part", f"PN-{shift[0].piece.number}/{{serial}}"]}
    for name, text in SHAPES[shape][0](shift).items():
        path = folder / name
        path.write_bytes(text.encode())
        yield [str(path), *patterns.get(path.suffix, ["--part", "PN-{number}/{serial}"])]


def parser(description: str) -> argparse.ArgumentParser:
    """For a benchmark that takes some of the shapes."""

    def shape(name: str) -> str:
        if name not in SHAPES:
            raise ValueError(name)
        return name

    layout = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=description, epilog=HELP, formatter_class=layout)
    parser.add_argument("shapes", nargs="*", type=shape, metavar="SHAPE", help="default: all")
    parser.add_argument("--values", type=int, default=50_000, help="in one shift")
    return parser
