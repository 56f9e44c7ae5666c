"""The command line."""

import argparse
import re
import sys
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

from .caveats import caveats
from .confirming import compare
from .dating import Known, known_at
from .format.exports import FILE_BYTES_MAX, VERSIONS, Export
from .format.fields import basis_text
from .laws.readings import reading
from .laws.trails import trail
from .refusal import Refusal
from .replay import Replay, replay

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
RUNS_NAMED_MAX = 20


def _fleet_id(text: str) -> bytes:
    if not re.fullmatch("[0-9a-fA-F]{64}", text):
        raise argparse.ArgumentTypeError("a fleet's id is 64 hexadecimal digits")
    return bytes.fromhex(text)


def _time_ms(text: str) -> int:
    if not re.fullmatch(r"\d{4}-\d\d-\d\d([Tt ][\d:.]{8,}([Zz]|[+-]\d\d:\d\d))?", text):
        raise argparse.ArgumentTypeError("give a day, or a time in RFC 3339 with its offset")
    time = datetime.fromisoformat(text.upper())
    return (time.replace(tzinfo=time.tzinfo or UTC) - EPOCH) // timedelta(milliseconds=1)


def _time_text(at_ms: int) -> str:
    try:
        return (EPOCH + timedelta(milliseconds=at_ms)).isoformat(timespec="milliseconds")
    except OverflowError:
        return f"{at_ms} ms after 1970"


def _plant_count(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("give 1 or more")
    return int(text)


def _notes(result: Replay, known: Known | None, fleet_given: bool) -> Iterator[str]:
    export, statement = result.export, result.export.statement
    trust = "as given" if fleet_given else "on the file's own word; check it with --fleet"
    yield f"fleet {statement.exporter.fleet.hex()}, {trust}"
    yield f"exported by {statement.exporter.name!r}"
    yield f"receipts judged true: {result.true_receipts}"
    if (state := known.state if known else result.state) is None:
        yield f"no plant is shown to have known of part {statement.part!r} by then"
    else:
        yield f"part {statement.part!r} reads {state.status}"
        basis = known.bases[statement.part] if known else statement.basis
        yield f"complete only up to basis {basis_text(basis)}"
        yield from caveats(export, state, known.bases if known else None)
    for id in result.unchecked:
        yield f"unchecked: receipt {id.hex()} needs what the file lacks"
    for words, runs in (("learnt later", known.later), ("undated", known.undated)) if known else ():
        for run in runs[:RUNS_NAMED_MAX]:
            writer = export.writer(run.writer).name
            yield f"{words}: run {run.last.id.hex()} of part {run.part!r}, by {writer!r}"
        if len(runs) > RUNS_NAMED_MAX:
            yield f"{words}: {len(runs) - RUNS_NAMED_MAX} more runs"


def _confirm(exports: Sequence[Export], min_plants: int) -> bool:
    found = compare(exports)
    for export, agrees in zip(exports, found.agreeing, strict=True):
        who, when = export.statement.exporter.name, _time_text(export.statement.at)
        print(f"{who!r} at {when} {'agrees' if agrees else 'does not agree'}", file=sys.stderr)
    verdict = "confirmed" if found.confirms(min_plants) else "not confirmed"
    print(f"{verdict}: {found.vouching_plants} of {min_plants} plants vouch", file=sys.stderr)
    return found.confirms(min_plants)


def _read(path: Path) -> bytes:
    with path.open("rb") as file:
        return file.read(FILE_BYTES_MAX + 1)


def main(arguments: Sequence[str] | None = None) -> int:
    parser = argparse.ArgumentParser(
        prog="twinlaw-verifier",
        description="Checks a twinlaw export, and prints its reading's exact bytes.",
    )
    parser.add_argument("file", type=Path, help="an export")
    parser.add_argument("--fleet", type=_fleet_id, metavar="ID", help="refuse any other fleet")
    parser.add_argument("--trail", action="store_true", help="print the trail instead")
    parser.add_argument(
        "--laws", type=int, choices=VERSIONS, help="read by these laws, not the export's own"
    )
    parser.add_argument(
        "--known-at", type=_time_ms, metavar="TIME", help="read what plants knew by this time"
    )
    parser.add_argument(
        "--compare", type=Path, action="append", default=[], metavar="FILE", help="another export"
    )
    parser.add_argument(
        "--min-plants", type=_plant_count, metavar="N", help="so many must sign the same heads"
    )
    options = parser.parse_args(arguments)
    if options.compare and options.min_plants is None:
        parser.error("--compare needs --min-plants")
    try:
        result = replay(_read(options.file), options.fleet, options.laws)
        fleet = result.export.statement.exporter.fleet
        others = [replay(_read(path), fleet).export for path in options.compare]
    except OSError as error:
        print(f"cannot read {error.filename}: {error.strerror}", file=sys.stderr)
        return 2
    except Refusal as refusal:
        print(f"refused: {refusal}", file=sys.stderr)
        return 1
    at_ms = options.known_at
    known = None if at_ms is None else known_at(result.export, at_ms, result.state.laws)
    print(*_notes(result, known, options.fleet is not None), sep="\n", file=sys.stderr)
    if (state := known.state if known else result.state) is not None:
        sys.stdout.buffer.write(trail(state) if options.trail else reading(state))
    is_confirmed = not options.min_plants or _confirm([result.export, *others], options.min_plants)
    return 0 if is_confirmed and (known is None or known.is_sure) else 3


if __name__ == "__main__":
    sys.exit(main())
