"""Tables from real nodes, as DuckDB reads them, and recalls of lots."""

import csv
import json
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple

import duckdb
import pytest
from test_client import node, twinlaw

from twinlaw import Client, Problem, types

LONG = "10.000000000000000000000000000000000001"


class Shop(NamedTuple):
    folder: Path
    plant: Client
    tablet: Client
    ids: list[str]

    def deliver(self, patches: list[Any]) -> list[str]:
        ids = self.tablet.record(patches)["ids"]
        self.tablet.sync(json.loads((self.folder / "plant/node.json").read_text())["listen"])
        return ids

    def select(self, columns: str, table: str = "measurements", options: str = "", kind: str = "parquet") -> list[Any]:
        twinlaw(self.folder, f"table {table} --data plant --output out.{kind} {options}")
        return duckdb.execute(f"select {columns} from '{self.folder}/out.{kind}'").fetchall()


def measure(part: str, value: str, **more: object) -> dict[str, object]:
    return {"kind": "measure", "part": part, "characteristic": "bore", "value": value, "gauge": "G"} | more


@pytest.fixture(scope="module")
def shop(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Shop]:
    folder = tmp_path_factory.mktemp("shop")
    twinlaw(folder, "init fleet")
    with node(folder, "plant") as plant, node(folder, "tablet") as tablet:
        shop = Shop(folder, plant, tablet, [])
        plan: list[types.Characteristic] = [{"characteristic": "bore", "lower": "9.9", "upper": "10.10"}]
        revise: types.Step = {"kind": "revise", "part": "P/1", "revision": "A", "characteristics": plan}
        plant.order([revise | {"fields": {"heat": "H-9"}}, revise | {"part": "P/2"}], key="plan", by="quality")
        values = [
            measure("P/1", "10.0100", at="2026-01-01T00:00:00.001Z", by="ana", upper="10.05"),
            measure("P/1", "100.2", at="2026-02-01T00:00:00Z", fields={"operation": "20"}),
            measure("P/1", LONG, at="2026-03-01T00:00:00Z", gauge="old", fields={"operation": "60"}),
            measure("P/2", "-3", characteristic="depth"),
            measure("P/2", "10.2", source="a.csv:7"),
            {"kind": "flag", "part": "P/2", "code": "007", "text": '=1+1, "dent"\nØ'},
        ]
        shop.ids.extend(shop.deliver(values))
        fix = {"kind": "correct", "part": "P/1", "target": shop.ids[1], "text": "typo"}
        shop.deliver([fix | {"value": "10.02"}, fix | {"part": "P/2", "target": shop.ids[3]}])
        dispose: types.Step = {"kind": "dispose", "part": "P/1", "finding": shop.ids[1], "verdict": "use-as-is"}
        void: types.Step = {"kind": "void", "part": "P/1", "gauge": "old", "text": "worn"}
        plant.order([dispose, dispose | {"verdict": "no-defect"}, void], key="board", by="bo")
        yield shop


def test_values_are_exact_and_have_their_narrowest_limits(shop: Shop) -> None:
    assert shop.select("value, recorded_value, number, lower, upper, fields, id", options="--prefix P/1") == [
        ("10.0100", None, 10.01, "9.9", "10.05", {}, shop.ids[0]),
        ("10.02", "100.2", 10.02, "9.9", "10.10", {"operation": "20"}, shop.ids[1]),
        (LONG, None, 10.0, "9.9", "10.10", {"operation": "60"}, shop.ids[2]),
    ]
    assert shop.select("value::decimal(38, 36)", options="--gauge old") == [(Decimal(LONG),)]


@pytest.mark.parametrize("kind", ["parquet", "csv"])
def test_each_row_says_what_became_of_it(shop: Shop, kind: str) -> None:
    assert shop.select("result, counts, struck, corrected", options="--prefix P/", kind=kind) == [
        ("pass", True, None, False),
        ("pass", True, None, True),
        ("pass", False, "voided-by-gauge", False),
        ("unjudged", False, "withdrawn", False),
        ("fail", True, None, False),
    ]
    assert shop.select("kind, open, disposition, source, id", "findings", "--prefix P/", kind) == [
        ("measure", False, "no-defect", None, shop.ids[1]),
        ("measure", True, None, "a.csv:7", shop.ids[4]),
        ("flag", True, None, None, shop.ids[5]),
    ]
    assert shop.select("verdict, stands, finding, person", "dispositions", kind=kind) == [
        ("use-as-is", False, shop.ids[1], "bo"),
        ("no-defect", True, shop.ids[1], "bo"),
    ]
    assert shop.select("epoch_ms(time), person, writer", options="--until 2026-02-01", kind=kind) == [
        (1767225600001, "ana", "tablet")
    ]
    assert shop.select("part", options="--prefix none", kind=kind) == []


@pytest.mark.parametrize(
    ("table", "options", "rows"),
    [
        ("measurements", "--characteristic depth", [3]),
        ("measurements", "--field heat=H-9", [0, 1, 2]),
        ("measurements", "--field heat=H-9 --field operation=20", [0, 1]),
        ("measurements", "--since 2026-02-01 --until 2026-03-01", [1]),
        ("findings", "--open --prefix P/", [4, 5]),
        ("findings", "--gauge G --prefix P/", [1, 4]),
        ("dispositions", "--gauge old", []),
    ],
)
def test_filters(shop: Shop, table: str, options: str, rows: list[int]) -> None:
    assert shop.select("id", table, options) == [(shop.ids[row],) for row in rows]


def test_text_stays_text_in_csv_and_is_untouched_in_parquet(shop: Shop) -> None:
    assert shop.select("code, text", "findings", "--prefix P/2")[-1] == ("007", '=1+1, "dent"\nØ')
    shop.plant.table("findings", shop.folder / "text.csv", prefix="P/2")
    with (shop.folder / "text.csv").open(encoding="utf-8-sig", newline="") as file:
        flag = list(csv.DictReader(file))[-1]
    assert (flag["code"], flag["text"]) == ("'007", '\'=1+1, "dent"\nØ')


@pytest.mark.parametrize("kind", ["parquet", "csv"])
def test_a_long_table_of_uneven_parts_is_whole_in_order_and_at_its_frontier(shop: Shop, kind: str) -> None:
    parts = [f"{kind}/{min(number, 2_000 + number // 20_000):05}" for number in range(120_000)]
    ids, path = shop.deliver([measure(part, "1") for part in parts]), shop.folder / f"long.{kind}"
    frontier = shop.plant.frontier()
    shown = shop.plant.table("measurements", path, prefix=kind)
    # The plant may seal its witness of the shift at any moment, which gives it another frontier.
    assert shown in (frontier["history_hash"], shop.plant.frontier()["history_hash"])
    assert [id for (id,) in duckdb.execute(f"select id from '{path}'").fetchall()] == ids
    shop.deliver([measure(parts[0], "2"), measure(f"{kind}/new", "2")])
    assert shop.plant.table("measurements", path, prefix=kind, frontier=frontier) == frontier["history_hash"]
    assert [id for (id,) in duckdb.execute(f"select id from '{path}'").fetchall()] == ids


def test_a_finding_is_open_at_a_frontier_from_before_its_disposition(shop: Shop) -> None:
    ids = shop.deliver([measure(part, "3", upper="2") for part in ("F/1", "F/2")])
    twinlaw(shop.folder, "frontier --data plant --output before")
    shop.plant.order([{"kind": "dispose", "part": "F/1", "finding": ids[0], "verdict": "no-defect"}], key="F", by="bo")
    assert [it["status"] for it in shop.plant.parts(prefix="F/")["parts"]] == ["in-work", "nonconforming"]
    assert shop.select("id", "findings", "--open --prefix F/ --frontier before") == [(id,) for id in ids]
    assert shop.select("id", "findings", "--open --prefix F/") == [(ids[1],)]
    assert ids[1] in twinlaw(shop.folder, "table findings --data plant --output -")


def test_a_dry_run_reaches_each_part_of_a_large_lot_once(shop: Shop) -> None:
    parts = [f"BIG/{number:04}" for number in range(5_000)]
    shop.deliver([measure(part, "1", fields={"heat": "H-2"}) for part in parts])
    tried = shop.plant.dry_run([{"kind": "recall", "having": {"heat": "H-2"}, "text": "brittle"}])
    assert [it["part"] for it in tried["changes"]] == parts and tried["parts_reached"] == len(parts)


def test_a_refused_table_leaves_no_file(shop: Shop, tmp_path: Path) -> None:
    with pytest.raises(Problem, match="since: expected RFC 3339"):
        shop.plant.table("findings", tmp_path / "none.csv", since="March")
    assert not list(tmp_path.iterdir())


def test_a_lot_is_tried_recalled_and_cleared(shop: Shop) -> None:
    plant, lot = shop.plant, {"heat": "H-1"}
    revise: types.Step = {"kind": "revise", "part": "L", "revision": "A", "characteristics": [], "fields": lot}
    release: types.Step = {"kind": "release", "part": "L"}
    plant.order([revise], key="lot", by="bo")
    assert plant.parts(fields=lot)["parts"] == [{"part": "L", "status": "in-work"}]
    tried = plant.dry_run([{"kind": "recall", "having": lot, "text": "brittle"}])
    assert tried["changes"] == [{"part": "L", "from": "in-work", "to": "held"}]
    plant.recall_lot(lot, key="R-1", by="bo", text="brittle")
    assert plant.order([release], key="early", by="bo")["reason"] == "open-hold"
    plant.end_lot_recall(lot, key="R-2", by="bo", text="sound")
    assert plant.order([release], key="late", by="bo")["verdict"] == "accepted"
