"""One check for each promise."""

from collections.abc import Callable

from . import auditing, keeping, reading, searching, serving, writing
from .evidence import Evidence, Verdict
from .record import Record

CHECKS: list[Callable[[Evidence, Verdict], None]] = [
    keeping.saved,
    keeping.durable,
    keeping.unsent,
    keeping.catch_up,
    keeping.unaided,
    keeping.stranded,
    keeping.synced,
    keeping.changes,
    reading.identical,
    reading.whole,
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
    writing.release,
    writing.once,
    writing.forks,
    serving.refusal,
    serving.idle_sync,
    serving.verified,
    serving.progress,
    serving.restart,
]


def judge(record: Record) -> dict[str, Verdict]:
    evidence = Evidence(record)
    verdicts = {check.__name__.replace("_", "-"): Verdict() for check in CHECKS}
    for check, verdict in zip(CHECKS, verdicts.values(), strict=True):
        check(evidence, verdict)
    return verdicts
