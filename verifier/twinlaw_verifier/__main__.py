"""The command line."""

import argparse
import re
import sys
from collections.abc import Sequence
from pathlib import Path

from .caveats import caveats
from .format.exports import FILE_BYTES_MAX, VERSIONS
from .format.fields import basis_text
from .laws.readings import reading
from .laws.trails import trail
from .refusal import Refusal
from .replay import Replay, replay


def _fleet_id(text: str) -> bytes:
    if not re.fullmatch("[0-9a-fA-F]{64}", text):
        raise argparse.ArgumentTypeError("a fleet's id is 64 hexadecimal digits")
    return bytes.fromhex(text)


def _notes(result: Replay, fleet_given: bool) -> list[str]:
    statement = result.export.statement
    trust = "as given" if fleet_given else "on the file's own word; check it with --fleet"
    return [
        f"fleet {statement.exporter.fleet.hex()}, {trust}",
        f"exported by {statement.exporter.name!r}",
        f"receipts judged true: {result.true_receipts}",
        f"part {statement.part!r} reads {result.state.status}",
        f"complete only up to basis {basis_text(statement.basis)}",
        *caveats(result.export, result.state),
        *(f"unchecked: receipt {id.hex()} needs what the file lacks" for id in result.unchecked),
    ]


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
    options = parser.parse_args(arguments)
    try:
        with options.file.open("rb") as file:
            result = replay(file.read(FILE_BYTES_MAX + 1), options.fleet, options.laws)
    except OSError as error:
        print(f"cannot read {options.file}: {error.strerror}", file=sys.stderr)
        return 2
    except Refusal as refusal:
        print(f"refused: {refusal}", file=sys.stderr)
        return 1
    print(*_notes(result, options.fleet is not None), sep="\n", file=sys.stderr)
    sys.stdout.buffer.write(trail(result.state) if options.trail else reading(result.state))
    return 0


if __name__ == "__main__":
    sys.exit(main())
