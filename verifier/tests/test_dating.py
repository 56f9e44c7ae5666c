"""What was known at a time, and confirmation by several plants, with the answers of dating.md."""

import json

import pytest

from twinlaw_verifier.__main__ import main
from twinlaw_verifier.confirming import compare
from twinlaw_verifier.dating import known_at
from twinlaw_verifier.format import exports

from .drafts import Draft
from .test_caveats import _revoke
from .test_vectors import VECTORS

ESCAPE, RELEASED = (VECTORS / f"valid/{name}.export" for name in ("escape", "released"))
# In the escape's export, these are the times of the plan, the release and the failure's sighting.
PLANNED_MS, RELEASED_MS, FAILURE_SEEN_MS = 1798761660000, 1798761960000, 1798762020000


def _answer(data: bytes, at_ms: int) -> tuple[object, ...]:
    known = known_at(exports.parse(data), at_ms, 5)
    return known.state and known.state.status, len(known.later), len(known.undated), known.is_sure


@pytest.mark.parametrize(
    ("at_ms", "expected"),
    [
        (PLANNED_MS - 1, (None, 5, 0, False)),
        # The first run of values has only a sighting of a later shift.
        (PLANNED_MS, ("in-work", 3, 1, False)),
        (RELEASED_MS, ("released", 1, 0, True)),
        (FAILURE_SEEN_MS - 1, ("released", 1, 0, True)),
        (FAILURE_SEEN_MS, ("escape", 0, 0, True)),
    ],
)
def test_each_run_is_known_later_or_undated(at_ms: int, expected: tuple[object, ...]) -> None:
    assert _answer(ESCAPE.read_bytes(), at_ms) == expected


def test_with_no_sightings_the_failure_is_undated() -> None:
    draft = Draft(ESCAPE.read_bytes())
    draft.sightings = []
    assert _answer(draft.to_bytes(), FAILURE_SEEN_MS) == ("released", 0, 1, False)


def test_a_revoked_plant_dates_nothing_and_vouches_for_nothing() -> None:
    draft = Draft(ESCAPE.read_bytes())
    _revoke(draft, [(draft.export.statement.exporter.id, None)])
    assert _answer(draft.to_bytes(), FAILURE_SEEN_MS) == (None, 0, 5, False)
    both = [exports.parse(data) for data in (ESCAPE.read_bytes(), draft.to_bytes())]
    assert (compare(both[:1]).vouching_plants, compare(both).vouching_plants) == (1, 0)


def test_an_export_that_was_made_as_held_vouches_for_nothing() -> None:
    names = ("plain-hold-as-held", "plain-hold")
    both = [exports.parse((VECTORS / f"laws-6/valid/{it}.export").read_bytes()) for it in names]
    assert (compare(both[:1]).vouching_plants, compare(both).vouching_plants) == (0, 1)


@pytest.mark.parametrize(
    ("options", "exit_status", "status"),
    [
        (["--known-at", "2027-01-01T00:06:30Z"], 0, "released"),
        (["--known-at", "2027-01-01T01:07:00+01:00"], 0, "escape"),
        (["--known-at", "2027-01-01"], 3, None),
        (["--min-plants", "1"], 0, "escape"),
        (["--min-plants", "2", "--compare", ESCAPE], 3, "escape"),
        (["--min-plants", "1", "--compare", RELEASED], 3, "escape"),
    ],
)
def test_the_command_exits_with_3_unless_it_is_sure(
    capsysbinary: pytest.CaptureFixture[bytes],
    options: list[object],
    exit_status: int,
    status: str | None,
) -> None:
    assert main(list(map(str, [ESCAPE, *options]))) == exit_status
    printed = capsysbinary.readouterr().out
    assert (json.loads(printed)["status"] if printed else None) == status
