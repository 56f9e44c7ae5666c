"""What an auditor must know beside the reading: docs/auditing.md, "Replay the export"."""

from collections import Counter
from collections.abc import Iterator, Mapping
from enum import IntEnum

from .format.exports import Export
from .format.fields import Basis, Id
from .format.items import ForeignRun, Revocation
from .format.patches import Flag, Note
from .laws import deep
from .laws.evidence import patches_of
from .laws.states import WORST_FIRST, State, state_at

# The last laws that changed a rule of status.
LAWS_OF_STATUSES = 5


def caveats(
    export: Export, state: State, bases: Mapping[str, Basis] | None = None
) -> Iterator[str]:
    """`state` is the export's part at some basis. Components are read at `bases`, if given."""
    states = deep.states_within(export, state, bases)
    components = deep.component_statuses(state, states)
    if export.statement.is_as_held:
        yield "the export was made as held; it may lack a void or a hold that the part is owed"
    yield from _old_basis(export, state)
    yield from _bad_components(export, components, states)
    if state.laws < LAWS_OF_STATUSES:
        yield from _worse_by_the_newest(export, state, components, bases)
    if runs := state.effects.pieces():
        where = _count(len(runs), "run", "runs")
        yield f"it holds a piece of a lost shift or order, in {where}; the rest of that is gone"
    yield from _photos(export, state)
    yield from _revocations(export)


def _count(number: int, one: str, several: str) -> str:
    return f"{number} {one if number == 1 else several}"


def _old_basis(export: Export, state: State) -> Iterator[str]:
    if later := len(export.lanes[state.part].entries) - len(state.entries):
        latest = state_at(export, state.part, export.statement.heads[state.part], state.laws)
        held, status = _count(later, "entry", "entries"), latest.status
        yield f"the exporter held {held} beyond this basis; with those, the part reads {status}"


def _worst(statuses: dict[str, str]) -> str:
    return min(statuses, key=lambda part: (WORST_FIRST.index(statuses[part]), part))


def _is_worse(status: str, other: str) -> bool:
    return WORST_FIRST.index(status) < WORST_FIRST.index(other)


def _bad_components(
    export: Export, components: dict[str, str], states: dict[str, State]
) -> Iterator[str]:
    faulty = {part for part in components if states[part].evidence.open_findings}

    def rank(part: str) -> tuple[int, bool, bool, str]:
        return (
            WORST_FIRST.index(components[part]),
            part not in faulty,
            not states[part].entries,
            part,
        )

    if components:
        worst = min(components, key=rank)
        lacking = "was not known yet" if worst in export.lanes else "is not in the file"
        how = f"reads {components[worst]}" if states[worst].entries else lacking
        yield f"its worst component, {worst!r}, {how}"
    if faulty:
        yield f"its component {min(faulty, key=rank)!r} has an open finding"


def _worse_by_the_newest(
    export: Export, state: State, components: dict[str, str], bases: Mapping[str, Basis] | None
) -> Iterator[str]:
    newer = State(state.cursor, LAWS_OF_STATUSES)
    by = f"by laws {newer.laws}"
    if _is_worse(newer.status, state.status):
        yield f"this reading is by laws {state.laws}; {by}, the part reads worse: {newer.status}"
    statuses = deep.component_statuses(newer, deep.states_within(export, newer, bases)).items()
    if worse := {part: status for part, status in statuses if _is_worse(status, components[part])}:
        worst = _worst(worse)
        yield f"{by}, its component {worst!r} reads worse: {worse[worst]}"


def _photos(export: Export, state: State) -> Iterator[str]:
    patches = (patch for _, patch in patches_of(state.entries, object))
    attachments = (patch.attachment for patch in patches if isinstance(patch, Flag | Note))
    if cited := {attachment.photo for attachment in attachments if attachment is not None}:
        photos = _count(len(cited), "photo", "photos")
        yield f"it cites {photos}, and the file has {len(cited & export.photos)}"


class _Doubt(IntEnum):
    NONE = 0
    UNPROVEN = 1
    LATER = 2


_DOUBTS = {
    _Doubt.LATER: "sealed after a revoked writer's last trusted seal",
    _Doubt.UNPROVEN: "by a revoked writer, and the file cannot show when they were sealed",
}


def _doubt(item: ForeignRun, revocation: Revocation) -> _Doubt:
    if item.run.last.id in revocation.runs:
        return _Doubt.NONE
    if (seal := item.seal) is None:
        return _Doubt.UNPROVEN if revocation.seals else _Doubt.LATER
    return _Doubt.NONE if revocation.trusts(seal) else _Doubt.LATER


def is_trusted(export: Export, item: ForeignRun) -> bool:
    decrees = (it for it in export.revocations if it.writer == item.run.writer)
    return all(_doubt(item, decree) is _Doubt.NONE for decree in decrees)


def _revocations(export: Export) -> Iterator[str]:
    revoked: dict[Id, list[Revocation]] = {}
    for revocation in export.revocations:
        revoked.setdefault(revocation.writer, []).append(revocation)
    if export.statement.exporter.id in revoked:
        yield "the exporter has been revoked; ask another node for the export"
    doubts: dict[tuple[str, Id, Id], _Doubt] = {}
    for item in (item for item in export.runs if item.run.writer in revoked):
        run = item.run
        doubt = max(_doubt(item, each) for each in revoked[run.writer])
        # After a restore, an entry can be in two runs. The better one counts.
        for key in ((run.part, run.writer, entry.id) for entry in run.entries):
            doubts[key] = min(doubt, doubts.get(key, doubt))
    for doubt, words in _DOUBTS.items():
        counts = Counter((part, writer) for (part, writer, _), it in doubts.items() if it == doubt)
        for (part, writer), count in sorted(counts.items()):
            which = f"{_count(count, 'entry', 'entries')} in part {part!r}"
            yield f"{words}: {which}, by {export.writers[writer].name!r}"
