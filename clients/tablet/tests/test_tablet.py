"""The library's calls, against a real plant and against the HTTP API."""

import datetime
import enum
import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
import twinlaw_tablet as lib
from shop import PLAN, Shop, eventually
from twinlaw.types import Needs, Step
from twinlaw_tablet import (
    Change,
    Correct,
    Count,
    Flag,
    Measure,
    Note,
    Settings,
    Status,
    Tablet,
    TabletError,
    Tag,
    Untag,
)


def as_json(value: object) -> object:
    if isinstance(value, enum.Enum):
        return value.name.lower().replace("_", "-")
    if isinstance(value, list):
        return [as_json(item) for item in value]
    if hasattr(value, "__dict__"):
        optional = ("grounds", "unreleased_component", "open_finding_in", "needs")
        return {name: as_json(it) for name, it in vars(value).items() if it or name not in optional}
    return value


def test_the_library_and_the_api_give_the_same_on_one_folder(shop: Shop) -> None:
    shop.plan("A", "B")
    shop.plant.order([{"kind": "install", "part": "A", "assembly": "B"}], key="install", by="ana")
    with Tablet(folder := shop.enrol("bay")) as tablet:
        tablet.follow(["A", "B", "C", "D"])
        tablet.unfollow(["D"])
        tablet.sync(shop.address)
        recorded = tablet.record([Measure("A", "bore", "12.72"), Note("E", "burr")], key="k")
        work, reading = tablet.work_list(), tablet.reading("B")
        assert tablet.work_list("A", 2) == work[1:3] and tablet.work("E") == work[3]
        assert reading.unreleased_component == lib.Component(part="A", status=lib.PartStatus.NONCONFORMING)
        assert tablet.reading("E").stale and not reading.stale
    api = shop.serve(folder)
    # A key is known by its call's bytes, so these must stay the same from one version to the next.
    lines = b'{"kind":"measure","part":"A","characteristic":"bore","value":"12.72"}\n'
    lines += b'{"kind":"note","part":"E","text":"burr"}\n'
    repeated = json.loads(api.call("POST", "/v1/patches", lines, {"Idempotency-Key": b"k"}))
    assert repeated["repeated"]
    for field in ("ids", "verdicts", "concerns"):
        assert as_json(getattr(recorded, field)) == repeated[field]
    assert as_json(work) == api.work()
    assert api.reading("B")["history_hash"] == reading.history_hash


def test_each_field_of_each_kind_of_patch_reaches_the_plant_through_another_tablet(shop: Shop) -> None:
    time = datetime.datetime(2026, 3, 2, 7, 5, 9, 250_000, datetime.UTC)
    photo = lib.Attachment(name="burr.png", media_type="image/png", content=bytes(range(256)))
    with Tablet(shop.enrol("bay")) as tablet, Tablet(shop.enrol("van"), Settings(listen="127.0.0.1:0")) as carrier:
        fields = {f"field {number}": "Größe" for number in range(9)}
        first: list[lib.Patch] = [
            Measure("A", "bore", "1.50", gauge="ring", sample="2", passed=True, further=lib.Further.GAUGE),
            Measure("A", "bore", "1.50", "mm", "G", "1", True, "1", "2", None, "ana", lib.Taken.AT(time), "s", fields),
            Flag("A", "burr", "sharp", characteristic="bore", severity="2", reference="NCR-1", attachment=photo),
            Tag("A", "red"),
            Untag("A", "red"),
            Count("A", "cycles", -3),
        ]
        ids = tablet.record(first, key="k").ids
        assert tablet.record(first, key="k").ids == ids
        assert tablet.record([Correct("A", ids[1], "misread", "2.50", False)]).verdicts == [lib.Verdict.FAIL]
        tablet.sync(carrier.status().listening_at)
        carrier.sync(shop.address)

        page = tablet.trail("A", limit=2)
        trail, at_plant = page + tablet.trail("A", page[-1]), shop.plant.trail("A")
        assert [entry.id for entry in trail] == [entry["id"] for entry in at_plant]
        assert (trail[1].at, trail[1].passed, trail[1].fields, trail[5].delta) == (time, True, fields, -3)
        assert trail[2].attachment and tablet.photo(trail[2].attachment.id) == photo.content
        assert shop.plant.photo(trail[2].attachment.id) == photo.content
        expected: list[dict[str, object]] = [
            {"further": "gauge"},
            {"value": "1.50", "unit": "mm", "gauge": "G", "sample": "1", "verdict": "pass", "lower": "1", "upper": "2"}
            | {"by": "ana", "at": "2026-03-02T07:05:09.250Z", "source": "s", "fields": fields},
            {"code": "burr", "text": "sharp", "characteristic": "bore", "severity": "2", "ref": "NCR-1"},
            {"kind": "tag", "tag": "red"},
            {"kind": "untag", "tag": "red"},
            {"counter": "cycles", "delta": -3},
            {"target": ids[1], "text": "misread", "value": "2.50", "verdict": "fail"},
        ]
        assert [entry | wanted for entry, wanted in zip(at_plant, expected, strict=True)] == at_plant


def test_each_mistake_has_an_error_of_its_own(shop: Shop) -> None:
    folder = str(shop.folder / "bay")
    with pytest.raises(TabletError.NotEnrolled):
        Tablet(folder)
    for role in ("plant", "tablet"):
        key = lib.make_key(f"{folder}-{role}")
        shop.twinlaw(f"enrol fleet --role {role} --name {role} --key {key} --output {role}.txt")
    plants, own = ((shop.folder / f"{role}.txt").read_text() for role in ("plant", "tablet"))
    with pytest.raises(TabletError.WrongRole):
        lib.accept_enrolment(f"{folder}-plant", plants)
    folder += "-tablet"
    for text, fleet in [("nonsense", None), (own, "0" * 64)]:
        with pytest.raises(TabletError.BadInput, match="enrolment"):
            lib.accept_enrolment(folder, text, fleet)
    lib.accept_enrolment(folder, own)

    with Tablet(folder) as tablet:
        with pytest.raises(TabletError.Locked):
            Tablet(folder)
        with pytest.raises(TabletError.BadInput, match="line 2"):
            tablet.record([Note("A", "kept?"), Measure("A", "bore")])
        with pytest.raises(TabletError.NoSuchPart):
            tablet.reading("A")
        with pytest.raises(TabletError.NoSuchPhoto):
            tablet.photo("0" * 64)
        with pytest.raises(TypeError):
            tablet.follow("SN-1")  # type: ignore[arg-type]
        tablet.record([Note("A", "one")], key="k")
        with pytest.raises(TabletError.KeyReused):
            tablet.record([Note("A", "other")], key="k")
        rows = b"Serial,Characteristic,Value\nA,bore,12.70\n"
        tablet.load_bytes("first.csv", rows + b"A,depth,4.01\n")
        with pytest.raises(TabletError.MayBeRecorded):
            tablet.load_bytes("first.csv", rows + b"A,depth,4.02\n")
        loaded = tablet.load_bytes("first.csv", rows + b"A,depth,4.02\n", lib.LoadOptions(mode=lib.LoadMode.REPLACE))
        assert (len(loaded.recorded.ids), loaded.left_out, len(loaded.withdrawn)) == (1, 1, 1)
    with pytest.raises(TabletError.Stopping):
        tablet.status()


def test_a_tablet_over_its_disk_budget_says_so(shop: Shop) -> None:
    folder, budget_bytes = shop.enrol("bay"), 4 << 20
    with pytest.raises(TabletError.BadInput, match="at least"):
        Tablet(folder, Settings(disk_budget_bytes=budget_bytes - 1))
    with Tablet(folder, Settings(disk_budget_bytes=budget_bytes)) as tablet:
        photo = lib.Attachment(name="p", media_type="image/png", content=random.Random(1).randbytes(budget_bytes))
        tablet.record([Note("A", "burr", photo)])
        eventually(lambda: tablet.status().problems)
        assert tablet.status().disk_used_bytes > tablet.status().disk_budget_bytes == budget_bytes


class Heard(lib.Listener):
    def __init__(self, tablet: Tablet) -> None:
        self.tablet = tablet
        self.parts: dict[str, lib.PartStatus] = {}
        self.statuses: list[tuple[bool, int]] = []

    def parts_changed(self, changes: list[Change]) -> None:
        self.parts |= {change.part: self.tablet.reading(change.part).status for change in changes}
        if "last" in self.parts:
            self.tablet.stop()
        raise RuntimeError("a bug in the app")

    def status_changed(self, status: Status) -> None:
        self.statuses.append((status.level, status.unsent))


def test_a_listener_hears_of_parts_and_delivery_and_may_call_or_stop_the_tablet(shop: Shop) -> None:
    with Tablet(folder := shop.enrol("bay")) as tablet:
        tablet.set_listener(heard := Heard(tablet))
        tablet.record([Flag("A", "burr", "sharp")])
        eventually(lambda: heard.parts == {"A": lib.PartStatus.NONCONFORMING} and (False, 1) in heard.statuses)
    with Tablet(folder, Settings(peers=[shop.address])) as tablet:
        tablet.set_listener(heard := Heard(tablet))
        eventually(lambda: heard.statuses[-1:] == [(True, 0)])
        tablet.follow(["B", "last"])
        shop.hold("B")
        eventually(lambda: heard.parts.get("B") == lib.PartStatus.HELD)
        shop.hold("last")
        eventually(lambda: "last" in heard.parts)
    Tablet(folder).stop()


def test_threads_share_a_tablet(shop: Shop) -> None:
    with Tablet(shop.enrol("bay")) as tablet, ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda part: tablet.follow([str(part)]), range(40)))
        list(threads.map(lambda _: tablet.record([Count("0", "cycles", 1)]), range(40)))
        assert (len(tablet.work_list()), tablet.reading("0").counters) == (40, {"cycles": "40"})


def test_a_person_stamps_offline_and_a_later_value_makes_the_stamp_stale(shop: Shop) -> None:
    shop.twinlaw("found --data lyon")
    (shop.folder / "ana.badge").write_text(lib.make_badge("correct horse"))
    shop.twinlaw("grant --data lyon ana.badge --fleet fleet --person Ana --role inspector --until 2100-01-01")
    badge = (shop.folder / "ana.badge").read_text()
    needs: Needs = {"release": ["inspector"], "dispose": [], "revise": ["engineer"]}
    revise: Step = {"kind": "revise", "part": "A", "revision": "A", "characteristics": PLAN[:1], "needs": needs}
    shop.plant.order([revise], key="plan", by="ana")
    with Tablet(shop.enrol("bay")) as tablet:
        tablet.follow(["A"])
        tablet.sync(shop.address)
        for state in (lib.NeedState.MISSING, lib.NeedState.STALE):
            tablet.record([Measure("A", "bore", "12.70")])
            assert [it.state for it in tablet.work("A").needs] == [state]
            stamps = tablet.to_sign(badge, "inspector", [lib.StampedRelease("A")])
            assert "may be released" in stamps[0].summary and not stamps[0].warnings
            with pytest.raises(TabletError.BadInput, match="passphrase"):
                tablet.stamp(badge, "wrong horse", stamps)
            tablet.stamp(badge, "correct horse", stamps)
        tablet.sync(shop.address)
        assert shop.plant.order([{"kind": "release", "part": "A"}], key="ship", by="ana")["verdict"] == "accepted"
        tablet.sync(shop.address)
        reading = tablet.reading("A")
        assert [it.warrants for it in reading.stamps] == [[lib.warrant_of(badge)]] and reading.revisions[0].needs
        assert [it.stamp.role for it in tablet.trail("A") if it.stamp] == ["inspector", "inspector"]
