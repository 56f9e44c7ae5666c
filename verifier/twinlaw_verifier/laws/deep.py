"""An assembly with its components at any depth: laws.md, "Status"."""

from collections.abc import Collection, Mapping
from contextlib import suppress
from graphlib import CycleError, TopologicalSorter

from ..format.exports import Export
from ..format.fields import Basis
from .registers import reached
from .states import WORST_FIRST, State, state_at


def states_within(
    export: Export, top: State, bases: Mapping[str, Basis] | None = None
) -> dict[str, State]:
    """The assembly, and each component as read at `bases`, or at all that the exporter held."""
    states, at = {top.part: top}, export.statement.heads if bases is None else bases

    def components(part: str) -> set[str]:
        if part not in states:
            states[part] = state_at(export, part, at.get(part, ()), top.laws)
        return states[part].effects.components

    reached(top.part, components)
    return states


def component_statuses(top: State, states: Mapping[str, State]) -> dict[str, str]:
    """`states` are those within `top`."""
    found = {part: state.status for part, state in states.items()}
    if top.laws >= 2:
        below = {part: state.effects.components for part, state in states.items()}
        for part in _between_cycles(below):
            found[part] = min(found[part], "contested", key=WORST_FIRST.index)
    del found[top.part]
    return found


def _between_cycles(below: Mapping[str, Collection[str]]) -> set[str]:
    above: dict[str, list[str]] = {part: [] for part in below}
    for part, components in below.items():
        for component in components:
            above[component].append(part)
    return _reaching_a_cycle(below) & _reaching_a_cycle(above)


def _reaching_a_cycle(edges: Mapping[str, Collection[str]]) -> set[str]:
    """What is left when parts that lead nowhere are taken away, again and again."""
    sorter, left = TopologicalSorter(edges), set(edges)
    with suppress(CycleError):
        sorter.prepare()
    while ready := sorter.get_ready():
        left.difference_update(ready)
        sorter.done(*ready)
    return left
