"""spec/tables.md: a table has the rows that the laws give at its frontier, those of archived parts too."""

from checking import Judge, place
from laws import State, stands

Row = tuple[str, ...]


def word(holds: bool) -> str:
    return "true" if holds else "false"


def due_rows(state: State, table: str) -> set[Row]:
    part = state.lane.part
    if table == "measurements":
        values = {m["id"]: m.get("value") or "" for m in state.counting}
        return {(part, id_, word(id_ in values), values.get(id_, "")) for id_ in state.own}
    if table == "findings":
        return {(part, id_, word(id_ in state.open_findings)) for id_ in state.findings - state.repeated_findings}
    rows: set[Row] = set()
    for finding in {copy["out"]["finding"] for copy in state.of["dispose"]}:
        copies = [copy for copy in state.of["dispose"] if copy["out"]["finding"] == finding]
        standing = {copy["id"] for copy in stands(copies)}
        rows |= {(part, it["id"], finding, it["verdict"], word(it["id"] in standing)) for it in copies}
    return rows


def difference(table: str, shown: list[list[str]], due: set[Row]) -> str:
    """The value of a measurement that does not count is not judged."""
    rows = {(*row[:3], "") if table == "measurements" and row[2] == "false" else tuple(row) for row in shown}
    told = f"{len(shown)} {table} for {len(due)}, with {sorted(rows - due)[:2]} for {sorted(due - rows)[:2]}"
    return "" if rows == due and len(shown) == len(due) else told


def rows(judge: Judge) -> None:
    for call in judge.record.of("table"):
        if state := judge.state(call["part"], call["basis"]):
            wrong = difference(call["table"], call["rows"], due_rows(state, call["table"]))
            judge.demand("tables", not wrong, f"{place(call)} has {wrong}")


def wholes(judge: Judge) -> None:
    digests: dict[str, str] = {}
    for call in judge.record.of("whole-table"):
        table = call["table"]
        is_same = call["code"] == 200 and digests.setdefault(table, call["sha"]) == call["sha"]
        judge.demand("whole tables", is_same, f"{place(call)} has other {table}: {call['code']} {call.get('error')}")
        if call["rows"] is not None:
            due = {row for state in judge.last.values() for row in due_rows(state, table)}
            wrong = difference(table, call["rows"], due)
            judge.demand("whole tables", not wrong, f"{place(call)} has {wrong}")
