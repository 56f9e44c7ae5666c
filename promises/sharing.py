"""Shares a check among the cores. Each reading is worked out anew, so the cost grows with the square of a run's length."""

import multiprocessing
import os
from collections import Counter
from collections.abc import Callable, Iterable

from checking import Judge

Work = Callable[[str], None]
Verdicts = tuple[Counter[str], dict[str, list[str]]]
INHERITED: list[tuple[Judge, Work]] = []  # A fork hands this on, with no copy of the record.


def judge_part(part: str) -> Verdicts:
    judge, work = INHERITED[-1]
    for kept in (judge.cases, judge.broken, judge.states):
        kept.clear()
    work(part)
    return judge.cases.copy(), dict(judge.broken)


def for_each_part(judge: Judge, parts: Iterable[str], work: Work) -> None:
    """Of all that `work` does to the judge, only its demands last."""
    if multiprocessing.current_process().daemon:  # It is one of planted.py's workers, and may have none of its own.
        for part in parts:
            work(part)
        return
    INHERITED.append((judge, work))
    longest_first = sorted(parts, key=lambda part: -len(judge.record.trails.get(part, ())))
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        for cases, broken in pool.imap(judge_part, longest_first):
            judge.cases += cases
            for check, reasons in broken.items():
                judge.broken[check] += reasons
        pool.close()  # Otherwise the workers get SIGTERM, which run.py takes for an operator's stop.
        pool.join()
    INHERITED.pop()
