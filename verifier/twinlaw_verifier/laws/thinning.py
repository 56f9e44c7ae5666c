"""Keeps a part that is released again and again from costing its whole lane each time.

This is no rule of laws.md, and no reading uses it. Take measurements that count, are no finding,
have no correction, copy or tie, can answer no rework, and differ only in their values. Whatever
plan comes into force, one of them fails it only if the least or the greatest does. So those two can
stand for the rest when a release is judged, until something arrives that could tell them apart.
"""

from collections.abc import Hashable, Iterable, Mapping

from ..format.fields import Id
from ..format.patches import Correct, Flag, Patch
from ..format.runs import Entry
from ..format.submissions import Dispose, Release, Revise, Step, Void
from .measurements import Measurement


class Thinning:
    """`patches` is the cursor's own, which tells this of each change."""

    def __init__(self, patches: Mapping[Id, Entry]) -> None:
        self._patches = patches
        self._kept: dict[Id, Entry] = {}
        self._laws: int | None = None
        self._seen: set[Id] = set()
        self._releases: set[Id] = set()

    def patch_changed(self, entry: Entry, sign: int, *, is_copy: bool) -> None:
        assert isinstance(entry.body, Patch)
        if sign < 0 or is_copy or isinstance(entry.body.content, Correct):
            self._laws = None
        elif self._laws is not None:
            self._kept[entry.id] = entry

    def step_changed(self, step: Step, sign: int) -> None:
        named = isinstance(step.action, Revise | Release) and step.id in self._seen
        # An earlier release may stand again, which only some of them saw end.
        undone = isinstance(step.action, Release) and sign < 0 and step.id in self._releases
        if named or undone or isinstance(step.action, Dispose | Void):
            self._laws = None

    def patches(self, laws: int) -> Mapping[Id, Entry]:
        return self._kept if laws == self._laws else self._patches

    def thin(
        self, laws: int, releases: Iterable[Id], likenesses: Iterable[tuple[Measurement, Hashable]]
    ) -> None:
        """Takes the standing releases, and each measurement in `patches`.

        One whose likeness is None stands for itself.
        """
        self._releases.update(releases)
        kept = {
            id: entry
            for id, entry in self.patches(laws).items()
            if isinstance(entry.body, Patch) and isinstance(entry.body.content, Flag | Correct)
        }
        alike: dict[Hashable, list[Measurement]] = {}
        for measurement, likeness in likenesses:
            alike.setdefault(likeness or measurement.entry.id, []).append(measurement)
        for group in alike.values():
            group.sort(key=lambda each: each.value.number if each.value else 0)
            kept.update((each.entry.id, each.entry) for each in (group[0], group[-1]))
            self._seen.update(*{each.entry.seen for each in group})
        self._kept, self._laws = kept, laws
