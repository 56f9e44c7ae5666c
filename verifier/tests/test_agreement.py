"""twinlaw and this verifier must refuse the same files, and read the others alike."""

from dataclasses import replace
from random import Random

from . import damage
from .drafts import Draft
from .product import Twinlaw, Verdict, verdict
from .stories import Story
from .test_vectors import INVALID, VALID, VECTORS

SEEDS_FOR_EACH_DAMAGED = 6


def _agree_after_changes(twinlaw: Twinlaw, data: bytes, seed: int) -> None:
    random = Random(seed)
    damaging = damage.CHANGES if seed % SEEDS_FOR_EACH_DAMAGED == 0 else []
    for change in [damage.other_basis, damage.other_basis, *damaging]:
        twinlaw.agrees_on(change(random, Draft(data)), change.__name__)


def test_vectors(twinlaw: Twinlaw) -> None:
    for path in VALID + INVALID:
        assert twinlaw.agrees_on(path.read_bytes(), path.stem) == (path in VALID)


def test_histories_that_twinlaw_writes(twinlaw: Twinlaw, seed: int) -> None:
    data = twinlaw.random_export(seed)
    may_have_a_false_receipt = seed % 10 == 9
    assert twinlaw.agrees_on(data, "whole") or may_have_a_false_receipt
    _agree_after_changes(twinlaw, data, seed)


def test_histories_with_doubts(twinlaw: Twinlaw, seed: int) -> None:
    data = twinlaw.random_export(seed, "doubts")
    assert twinlaw.agrees_on(data, "whole")
    _agree_after_changes(twinlaw, data, seed)


def test_histories_with_recalls_of_lots_and_since_a_time(twinlaw: Twinlaw, seed: int) -> None:
    data = twinlaw.random_export(seed, "recalls")
    assert twinlaw.agrees_on(data, "whole")
    _agree_after_changes(twinlaw, data, seed)


def test_histories_with_stamps(twinlaw: Twinlaw, seed: int) -> None:
    data = twinlaw.random_export(seed, "stamps")
    assert twinlaw.agrees_on(data, "whole")
    _agree_after_changes(twinlaw, data, seed)


def test_histories_that_this_verifier_writes(twinlaw: Twinlaw, seed: int) -> None:
    data = Story(Random(seed), Draft((VECTORS / "valid/contested.export").read_bytes())).tell()
    assert twinlaw.agrees_on(data, "whole")
    _agree_after_changes(twinlaw, data, seed)


def test_signing_again_changes_nothing(twinlaw: Twinlaw) -> None:
    """Otherwise both could refuse every changed file, for a fault of the tests' own."""
    data = (VECTORS / "valid/revoked.export").read_bytes()
    draft = Draft(data)
    assert draft.to_bytes() == data
    draft.set_runs([draft.proven(writer, run) for _, writer, run, _ in draft.items(1)])
    assert twinlaw.agrees_on(draft.to_bytes(), "signed-again")
    ours, published = verdict(draft.to_bytes()), verdict(data)
    assert isinstance(ours, Verdict) and isinstance(published, Verdict)
    # The new seals are all number 1, so the revocation distrusts none of them.
    assert replace(ours, caveats=published.caveats) == published
