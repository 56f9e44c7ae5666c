"""Laws 5 count a row once, however many zones and releases have read it."""

from random import Random

from twinlaw_verifier.laws.rereads import UTC, ZONE

from .drafts import Tree
from .plant import record
from .product import Twinlaw
from .sketches import Sketch
from .test_laws_2 import _read

HOUR = 3_600_000


def _zone(hours: int | None) -> list[bytes]:
    return [] if hours is None else [ZONE + (UTC + hours * 3600).to_bytes(7, "big")]


def _row(shape: str, at: int, number: int, fields: Tree | None = None) -> list[Tree]:
    """One failure, with marks like a tablet's. `number` tells equal rows at one time apart."""
    mark = Random(f"{shape} {number} {fields} {at if shape != 'lone' else ''}").randrange(2**60)
    if shape == "flag":
        return [record(1, at, None, "remark", "cracked", *[None] * 5, fields, None, None, mark)]

    def measure(verdict: int, sample: str | None, *tail: int | None) -> Tree:
        return record(
            0, at, None, "C1", None, "G", None, verdict, sample, *[None] * 3, fields, *tail
        )

    if shape == "lone":
        return [measure(1, None, None, None, mark)]
    return [measure(1, None, None, 1, mark), measure(0, "max", -1, None, mark + 1)]


def test_each_row_of_a_log_is_one_finding_whichever_zones_load_whichever_stretches(
    twinlaw: Twinlaw, seed: int
) -> None:
    random, sketch, loaded = Random(seed), Sketch(laws=5), set()
    for _ in range(random.randint(2, 4)):
        zone, shape = random.choice([0, 1, 2]), random.choice(["lone", "flag", "tied"])
        rows = [(shape, hour, n) for hour in (8, 9, 10) for n in range(1 + hour % 2)]
        rows += [(shape, 20, n) for n in range(random.randrange(3))]
        patches = [it for _, hour, n in rows for it in _row(shape, (hour - zone) * HOUR, n)]
        sketch.write(sketch.tablet, "A", patches, schema=5, seen=_zone(zone))
        loaded.update(rows)
    assert len(_read(twinlaw, sketch, 5)["open_findings"]) == len(loaded)


def test_both_programs_agree_on_any_mixture_of_readings(twinlaw: Twinlaw, seed: int) -> None:
    random, sketch = Random(seed), Sketch(laws=5)
    pick, shapes = random.choice, random.sample(["lone", "flag", "tied"], random.randint(1, 2))
    for _ in range(random.randint(2, 12)):
        schema, zone = pick([(4, None), (5, None), (5, 0), (5, 1), (5, 1)])
        fields: Tree | None = pick([None, None, ["lot", "7"], ["lot", "7", "op", "20"]])
        row = _row(pick(shapes), pick([7, 8]) * HOUR, pick([0, 0, 0, 1]), fields)
        parents = pick([None, ()])
        nonce = random.randbytes(8)
        sketch.write(sketch.tablet, "A", row, parents, schema=schema, seen=_zone(zone), nonce=nonce)
    if random.random() < 0.5:
        sketch.order("A", [[20, "dropped", "G", bytes(32), 8 * HOUR + pick([0, 1])]], [[4]])
    assert all(_read(twinlaw, sketch, laws)["open_findings"] for laws in (4, 5))


def test_loads_with_one_local_name_are_copies_from_laws_6_on(twinlaw: Twinlaw, seed: int) -> None:
    random, sketch = Random(seed), Sketch(laws=6)
    names: dict[int, list[int]] = {}
    for number in range(random.randint(2, 7)):
        call, name = random.randrange(4), random.randrange(3)
        nonce = bytes([call] * 8)
        seen = [nonce * 2 + bytes(11) + b"\x01" + bytes(4)]
        seen += [bytes([244] * 25) + name.to_bytes(7, "big")] * (name > 0)
        sheet = [
            record(0, call * HOUR, None, "C1", None, "G", None, 1),
            record(1, 0, f"loader {number}", "a", "b"),
        ]
        sketch.write(
            sketch.tablet, "A", sheet, random.choice([None, ()]), schema=5, seen=seen, nonce=nonce
        )
        names.setdefault(call, []).extend([name] * (name > 0))
    sheets = {min(stated, default=-call) for call, stated in names.items()}
    for laws, count in [(5, len(names)), (6, len(sheets))]:
        assert len(_read(twinlaw, sketch, laws)["open_findings"]) == 2 * count
