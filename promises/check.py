#!/usr/bin/env python3
"""Judges the record in a folder: check.py FOLDER."""

import gc
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import check_aged
import check_current
import check_dated
import check_end
import check_equals
import check_eras
import check_fresh
import check_frontiers
import check_lots
import check_members
import check_orders
import check_originals
import check_photos
import check_reach
import check_reads
import check_saved
import check_service
import check_shown
import check_sick
import check_stamps
import check_streams
import check_struck
import check_tables
import check_tablets
from checking import Judge
from record import Record, load

CHECKS: list[Callable[[Judge], None]] = [
    check_saved.patches,
    check_saved.orders,
    check_saved.answers,
    check_saved.half_moves,
    check_saved.keys,
    check_saved.pieces,
    check_equals.equal_patches,
    check_shown.shown,
    check_shown.shrinking,
    check_reads.positions,
    check_reads.readings,
    check_reads.finalised_laws,
    check_reads.denials,
    check_reads.deep_reads,
    check_reads.deep_again,
    check_reads.pages,
    check_fresh.freshness,
    check_fresh.blind,
    check_frontiers.framed,
    check_frontiers.hashes,
    check_reach.copies,
    check_reach.touch,
    check_reach.behind,
    check_reach.empty,
    check_reach.restarts,
    check_tablets.components,
    check_tablets.offline,
    check_tablets.stranded,
    check_streams.answers,
    check_streams.turns,
    check_stamps.stamps,
    check_sick.sick_plants,
    check_sick.paused_keepers,
    check_sick.stops,
    check_eras.writers,
    check_eras.drops,
    check_eras.searches,
    check_orders.receipts,
    check_orders.turns,
    check_orders.recalls,
    check_orders.sinces,
    check_orders.revocations,
    check_struck.holds,
    check_current.exports,
    check_current.repeated_releases,
    check_dated.exports,
    check_lots.releases,
    check_lots.holds,
    check_lots.dry_runs,
    check_aged.glances,
    check_aged.retries,
    check_aged.archives,
    check_aged.archived,
    check_aged.budgets,
    check_originals.originals,
    check_photos.reads,
    check_photos.archived,
    check_photos.endings,
    check_tables.rows,
    check_tables.wholes,
    check_members.counting,
    check_members.founding,
    check_members.finalising,
    check_members.forces,
    check_members.majorities,
    check_members.sites,
    check_end.agreement,
    check_end.tablets,
    check_end.probes,
    check_end.files,
    check_end.costs,
    check_end.searches,
    check_end.feeds,
    check_end.forks,
    check_service.errors,
    check_service.asked_again,
    check_service.service,
    check_service.recovery,
]


def judged(record: Record, checks: list[Callable[[Judge], None]] = CHECKS) -> Judge:
    judge = Judge(record)
    for check in checks:
        before = judge.cases.copy()
        check(judge)
        for name in judge.cases - before:
            judge.makers.setdefault(name, []).append(check)
    return judge


def report(folder: Path, title: str) -> bool:
    gc.disable()
    record = load(folder)
    judge = judged(record)
    for check, cases in sorted(judge.cases.items()):
        broken = judge.broken.get(check, [])
        print(f"{check:28}{cases:>9,} cases  {f'BROKEN {len(broken)} times' if broken else 'held'}")
        print("".join(f"    {why[:600]}\n" for why in broken[:3]), end="")
    print("faults:", dict(Counter(fault["fault"] for fault in record.of("fault"))))
    print("not judged:", dict(judge.notes))
    calls = sum("code" in event for events in record.events.values() for event in events)
    verdict = f"BROKEN: {', '.join(sorted(judge.broken))}" if judge.broken else f"all {len(judge.cases)} checks held"
    patches = sum(len(shift["ids"]) for shift in record.answered("record"))
    receipts, faults = len(record.answered("order")), len(record.of("fault"))
    print(f"{title}: {verdict} ({calls} calls, {receipts} receipts, {patches} patches, {faults} faults)")
    return not judge.broken


if __name__ == "__main__":
    sys.exit(not report(Path(sys.argv[1]), sys.argv[1]))
