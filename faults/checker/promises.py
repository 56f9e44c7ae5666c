"""One check for each promise."""

from collections.abc import Callable

from . import auditing, keeping, pieces, reading, releasing, searching, serving, starting, writing
from .evidence import Evidence, Verdict
from .record import Record

CHECKS: list[Callable[[Evidence, Verdict], None]] = [
    keeping.saved,
    keeping.durable,
    keeping.unsent,
    keeping.offline,
    keeping.catch_up,
    starting.empty,
    starting.unaided,
    keeping.stranded,
    keeping.synced,
    keeping.changes,
    reading.identical,
    pieces.whole,
    pieces.gaps,
    pieces.pieces,
    reading.basis,
    reading.position,
    auditing.replayed,
    auditing.deep,
    auditing.listed,
    auditing.photos,
    searching.framed,
    searching.searched,
    writing.receipts,
    writing.expect,
    writing.keys,
    writing.copies,
    writing.keepers,
    releasing.release,
    releasing.blind,
    releasing.stale,
    releasing.recalls,
    writing.once,
    writing.forks,
    serving.refusal,
    serving.idle_sync,
    serving.behind,
    serving.verified,
    serving.backups,
    serving.progress,
    starting.restart,
]


def judge(record: Record) -> dict[str, Verdict]:
    evidence = Evidence(record)
    verdicts = {check.__name__.replace("_", "-"): Verdict() for check in CHECKS}
    for check, verdict in zip(CHECKS, verdicts.values(), strict=True):
        check(evidence, verdict)
    return verdicts
