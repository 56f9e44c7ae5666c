"""laws.md, "The trail"."""

from ..format.fields import basis_text
from ..format.patches import Measure, Patch
from ..format.receipts import EndResolved, Outcome, Receipt
from ..format.runs import Entry
from ..format.stamps import (
    Credential,
    ForDisposition,
    ForRelease,
    ForRevision,
    Grant,
    SignedStamp,
    Stamp,
)
from ..format.submissions import EndRecall, LotHold, Recall, Step, Submission
from .canonical import dumps, kind, own_fields, present, time
from .states import State

MEANS = {ForRelease: "release", ForDisposition: "dispose", ForRevision: "revise"}


def trail(state: State) -> bytes:
    return b"".join(dumps(_line(state.part, entry)) + b"\n" for entry in state.entries)


def _line(part: str, entry: Entry) -> dict[str, object]:
    body = entry.body
    line: dict[str, object] = {
        "id": entry.id,
        "height": entry.height,
        "writer": entry.writer,
        "part": part,
        "kind": kind(body.content if isinstance(body, Patch) else body),
        "parents": [parent.id for parent in entry.parents],
        "seen": sorted(entry.seen) if entry.index == 0 and entry.seen else None,
    }
    if isinstance(body, Patch):
        line.update(_patch(body), schema=entry.schema if entry.schema > 1 else None)
    elif isinstance(body, Submission):
        line.update(order=body.order, key=body.key, by=body.by, steps=list(map(_step, body.steps)))
    elif isinstance(body, Receipt):
        line.update(_receipt(body))
    return present(line)


def shown_stamp(stamp: SignedStamp) -> dict[str, object]:
    return own_fields(stamp.meaning) | {
        "id": stamp.id,
        "role": stamp.role,
        "at": time(stamp.at),
        "evidence": stamp.evidence,
        "warrants": _warrants(stamp.credential),
        "means": MEANS[type(stamp.meaning)],
    }


def _warrants(credential: Credential) -> list[object]:
    return [
        {"key": it.key, "person": it.person, "roles": it.roles}
        | {"from": time(it.start), "until": time(it.until)}
        for it in credential.warrants
    ]


def _own_fields(record: object) -> dict[str, object]:
    if isinstance(record, Grant):
        return {"warrants": _warrants(record.credential)}
    return {"stamp": shown_stamp(record.stamp)} if isinstance(record, Stamp) else own_fields(record)


def _patch(patch: Patch) -> dict[str, object]:
    shown = _own_fields(patch.content)
    shown.update(at=time(patch.at), by=patch.by, source=patch.source, fields=patch.fields)
    shown["further_count" if isinstance(patch.content, Measure) else "number"] = (
        patch.number or None
    )
    if patch.tie is not None:
        shown.update(tie=patch.tie, further="gauge" if patch.tie > 0 else "value")
    return shown


def _step(step: Step) -> dict[str, object]:
    shown = _own_fields(step.action)
    shown.update(id=step.id, index=step.index, kind=kind(step.action), part=step.part)
    if isinstance(step.action, LotHold):
        shown.update(kind="hold")
    if isinstance(step.action, Recall | EndRecall):
        shown["gauge" if isinstance(step.action.of, str) else "having"] = shown.pop("of")
    for name in ["before", "ended", "since"]:
        if isinstance(at := shown.get(name), int):
            shown[name] = time(at)
    if step.fields is not None:
        shown.update(fields=step.fields)
    if step.expect is not None:
        shown.update(expect=basis_text(step.expect))
    return shown


def _outcome(outcome: Outcome) -> dict[str, object]:
    times = {"ended": time(outcome.ended)} if isinstance(outcome, EndResolved) else {}
    return own_fields(outcome) | times


def _receipt(receipt: Receipt) -> dict[str, object]:
    shown: dict[str, object] = {
        "order": receipt.submission.order,
        "key": receipt.submission.key,
        "at": time(receipt.at),
        "token": receipt.token,
        "root": receipt.root,
        "verdict": "accepted",
        "laws": receipt.laws if receipt.laws >= 2 else None,
        "allow_stale": receipt.allow_stale,
        "stamps": [{"step": step, "stamp": id} for step, id in receipt.stamps] or None,
        "outcomes": list(map(_outcome, receipt.outcomes)),
        "named": [own_fields(lane) | {"basis": basis_text(lane.basis)} for lane in receipt.named],
    }
    if (rejection := receipt.rejection) is not None:
        shown.update(
            verdict="rejected",
            step=rejection.step,
            reason=rejection.reason,
            blocked_by=rejection.blocked_by,
            blocked_count=rejection.count,
        )
    return shown
