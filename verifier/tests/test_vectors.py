"""The published vectors, through the command line."""

import re
from pathlib import Path

import pytest

from twinlaw_verifier.__main__ import main
from twinlaw_verifier.format.exports import VERSIONS

VECTORS = Path(__file__).parents[2] / "vectors"
VALID = sorted(VECTORS.glob("**/valid/*.export"))
INVALID = sorted(VECTORS.glob("**/invalid/*.export"))
RELEASED = sorted(VECTORS.glob("before-laws-*/*.export"))
FLEET = "7f34ecd2c7e0223c3815a255c66306c6934c854adc44f2e178f08eda82ad3e9f"

Capture = pytest.CaptureFixture[bytes]


def test_the_vectors_are_there() -> None:
    assert VALID and INVALID and RELEASED


@pytest.mark.parametrize("path", VALID, ids=lambda path: path.stem)
def test_valid(path: Path, capsysbinary: Capture) -> None:
    assert main([str(path), "--fleet", FLEET]) == 0
    reading, notes = capsysbinary.readouterr()
    assert reading == path.with_suffix(".reading.json").read_bytes()

    listed = path.with_suffix(".unchecked.txt")
    unchecked = listed.read_bytes().split() if listed.exists() else []
    assert re.findall(rb"unchecked: receipt (\w+)", notes) == sorted(unchecked)

    assert main([str(path), "--trail"]) == 0
    assert capsysbinary.readouterr().out == path.with_suffix(".trail.jsonl").read_bytes()


@pytest.mark.parametrize("path", VALID, ids=lambda path: path.stem)
def test_valid_by_the_other_laws(path: Path, capsysbinary: Capture) -> None:
    own = int(path.read_bytes().split()[2])
    folder = VECTORS / "laws-2/of-version-1" if path.parent == VECTORS / "valid" else path.parent
    for laws in set(VERSIONS) - {own}:
        assert main([str(path), "--laws", str(laws)]) == 0
        published = folder / f"{path.stem}.laws-{laws}.json"
        assert capsysbinary.readouterr().out == published.read_bytes()


@pytest.mark.parametrize("path", RELEASED, ids=lambda path: path.stem)
def test_exports_of_earlier_releases(path: Path, capsysbinary: Capture) -> None:
    assert main([str(path)]) == 0
    reading, notes = capsysbinary.readouterr()
    assert reading == path.with_suffix(".reading.json").read_bytes()
    assert (b"by laws 5, the part reads worse: escape" in notes) == (path.stem == "bare")


@pytest.mark.parametrize("path", INVALID, ids=lambda path: path.stem)
def test_invalid(path: Path, capsysbinary: Capture) -> None:
    assert main([str(path)]) == 1
    reading, notes = capsysbinary.readouterr()
    assert reading == b""
    assert notes.startswith(b"refused: ")


def test_another_fleet_is_refused(capsysbinary: Capture) -> None:
    assert main([str(VALID[0]), "--fleet", "00" * 32]) == 1
    assert f"another fleet, {FLEET}".encode() in capsysbinary.readouterr().err


def test_a_missing_file_is_named(tmp_path: Path, capsysbinary: Capture) -> None:
    assert main([str(tmp_path / "nothing.export")]) == 2
    assert b"nothing.export: No such file" in capsysbinary.readouterr().err
