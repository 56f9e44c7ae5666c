"""Both programs must date and confirm exports alike."""

import subprocess
from datetime import UTC, datetime, timedelta
from functools import cache
from pathlib import Path
from random import Random

import pytest

from twinlaw_verifier.__main__ import main
from twinlaw_verifier.dating import _dates
from twinlaw_verifier.format import exports

from .product import TIMEOUT_S, Twinlaw, verdict
from .test_vectors import VALID

Capture = pytest.CaptureFixture[bytes]


def _agree(twinlaw: Twinlaw, capture: Capture, *options: object) -> None:
    words = list(map(str, options))
    command = [twinlaw.command, "replay", *words]
    theirs = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S)
    assert (main(words), capture.readouterr().out) == (theirs.returncode, theirs.stdout), words


def _times(data: bytes) -> list[str]:
    """Each time at which the answer may change, and the moment before."""
    dates = _dates(exports.parse(data)).values()
    all_ms = {it.at_ms - early for run in dates for it in run for early in (0, 1)}
    epoch = datetime(1970, 1, 1, tzinfo=UTC)
    times = (epoch + timedelta(milliseconds=ms) for ms in sorted(all_ms) if 0 <= ms < 2**45)
    return [time.isoformat(timespec="milliseconds") for time in times]


@cache
def _subject(path: Path) -> tuple[str, object]:
    statement = exports.parse(path.read_bytes()).statement
    return statement.part, statement.heads[statement.part]


@pytest.mark.parametrize("path", VALID, ids=lambda path: path.stem)
def test_a_vector_at_each_of_its_dates(twinlaw: Twinlaw, capsysbinary: Capture, path: Path) -> None:
    for time in _times(path.read_bytes()):
        _agree(twinlaw, capsysbinary, path, "--known-at", time)


@pytest.mark.parametrize("first", VALID, ids=lambda path: path.stem)
def test_a_vector_beside_those_that_may_confirm_it(
    twinlaw: Twinlaw, capsysbinary: Capture, first: Path
) -> None:
    """Only a vector with the same heads can agree. A few others stand for all that differ."""
    place, alike = VALID.index(first), (it for it in VALID if _subject(it) == _subject(first))
    for other in {*alike, *VALID[max(place - 3, 0) : place + 4], *VALID[-2:]}:
        _agree(twinlaw, capsysbinary, first, "--min-plants", 1, "--compare", other)
    _agree(twinlaw, capsysbinary, first, "--min-plants", 2, "--compare", first)


def test_histories_that_twinlaw_writes(twinlaw: Twinlaw, capsysbinary: Capture, seed: int) -> None:
    data = twinlaw.random_export(seed)
    if not isinstance(verdict(data), str):
        times, path = _times(data), twinlaw.folder / f"{seed}.export"
        for time in Random(seed).sample(times, min(3, len(times))):
            _agree(twinlaw, capsysbinary, path, "--known-at", time)
        _agree(twinlaw, capsysbinary, path, "--min-plants", 1)
