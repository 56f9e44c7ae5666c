"""The copies among files' rows under laws 5: laws.md, "Reloads"."""

from collections import defaultdict
from collections.abc import Collection, Hashable, Iterable, Iterator
from functools import lru_cache
from typing import NamedTuple

from ..format.fields import Id
from ..format.patches import Correct, Flag, Measure, Patch, is_fix
from ..format.runs import Entry
from . import calls

KEY, TEXT = 250, 246
IN_VAIN = 4
REPLACED = "replaced by a corrected file"
OF_ITS_START, EQUAL, EQUAL_UNLESS_REPLACED, DATED, HARMLESS = 1, 2, 3, 4, 8


@lru_cache(maxsize=256)
def _mark(seen: frozenset[Id], byte: int) -> bytes:
    """Its last 17 bytes, or none."""
    ids = (id for id in seen if id.startswith(bytes([byte] * 15)))
    return min((id[15:] for id in ids if not id.startswith(bytes([byte] * 23))), default=b"")


class Saving(NamedTuple):
    writer: Id
    birth: bytes
    call: Hashable
    key: bytes
    texts: bytes
    flags: int

    @staticmethod
    def of(entry: Entry) -> "Saving":
        key, text = _mark(entry.seen, KEY), _mark(entry.seen, TEXT)
        call = entry.call_mark and calls.call_of(entry, entry.call_mark)
        flags = text[16] & 15 if text else 0
        return Saving(entry.writer, calls.birth(entry), call, key[:16], text[:16], flags)


def may_be_reloaded(entry: Entry) -> bool:
    """False if the patch can neither restate another, nor be a repeated withdrawal."""
    return any(calls.birth(entry)) and bool(_mark(entry.seen, KEY) or _mark(entry.seen, TEXT))


def _patch(entry: Entry) -> Patch:
    assert isinstance(entry.body, Patch)
    return entry.body


def _place(entry: Entry) -> int:
    assert entry.call_mark is not None
    return calls.place_of(entry, entry.call_mark)


def _said(entry: Entry) -> Hashable:
    patch = _patch(entry)
    result = (patch.tie, patch.number) if isinstance(patch.content, Measure) else None
    date = patch.at if Saving.of(entry).flags & DATED else None
    kind = type(patch.content).__name__
    return kind, calls.content_of(entry), patch.fields, patch.by, result, date, patch.row_mark


class Reloads:
    """It holds for one set of patches. Revocations alone have voided the `distrusted`."""

    def __init__(self, patches: Collection[Entry], distrusted: Collection[Id]) -> None:
        self._first_births: dict[Hashable, bytes] = {}
        for saving in sorted(set(map(Saving.of, patches)), key=lambda it: it.birth):
            self._first_births.setdefault((saving.writer, saving.key), saving.birth)
        contents = (_patch(entry).content for entry in patches)
        corrections = [it for it in contents if isinstance(it, Correct)]
        self._replaced = {it.target for it in corrections if not is_fix(it) and it.text == REPLACED}
        loaded = [it for it in patches if calls.is_from_a_file(it) and calls.said_by(it)]
        self._slots = {entry.id: calls.slot_of(entry) for entry in loaded}
        keyed = (it for it in patches if _mark(it.seen, KEY))
        in_earnest = {Saving.of(it) for it in keyed if not _mark(it.seen, KEY)[16] & IN_VAIN}
        latest_first = sorted(in_earnest, key=lambda it: it.birth, reverse=True)
        self._earnest_births = {(it.writer, it.key): it.birth for it in latest_first}
        self._in_loadings = {it.id: it for it in loaded if calls.is_of_a_load(it)}
        self._first_withdrawals = {
            (entry.writer, Saving.of(entry).key, _said(target))
            for entry in patches
            if (target := self._withdrawn_by(entry)) and not self._is_overruled(Saving.of(entry))
        }
        self._gone = defaultdict[Id, set[Hashable]](set)
        self._restate_all(filter(calls.is_of_a_load, loaded))

        struck = set(distrusted) - {it.target for it in corrections}
        struck &= {it.id for it in loaded if isinstance(_patch(it).content, Measure)}
        trusted = {slot for id, slot in self._slots.items() if id not in struck}
        self.apart = {id for id in struck if self._slots[id] in trusted}
        self._sets = defaultdict[Hashable, list[Id]](list)
        for id, slot in self._slots.items():
            self._sets[slot, id in self.apart].append(id)

    def copies(self, entry: Entry) -> list[Id]:
        """With the patch itself, or none if it is from no file."""
        return self._sets.get((self._slots.get(entry.id), entry.id in self.apart), [])

    def _withdrawn_by(self, entry: Entry) -> Entry | None:
        """If it is a withdrawal whose target is in a loading."""
        it = _patch(entry).content
        return (
            self._in_loadings.get(it.target) if isinstance(it, Correct) and not is_fix(it) else None
        )

    def _is_overruled(self, saving: Saving) -> bool:
        return self._earnest_births.get((saving.writer, saving.key), saving.birth) < saving.birth

    def heeds(self, withdrawal: Entry) -> bool:
        own, target = Saving.of(withdrawal), self._withdrawn_by(withdrawal)
        return not self._is_overruled(own) or (
            target is not None
            and Saving.of(target).flags & 3 in (OF_ITS_START, EQUAL)
            and (own.writer, own.key, _said(target)) in self._first_withdrawals
        )

    def is_a_repeat(self, saving: Saving) -> bool:
        return bool(saving.key) and self._first_births[saving.writer, saving.key] < saving.birth

    def _restate_all(self, loaded: Iterable[Entry]) -> None:
        savings = defaultdict[Saving, list[Entry]](list)
        for entry in sorted(loaded, key=lambda it: (_place(it), it.position)):
            savings[Saving.of(entry)].append(entry)
        ordered = sorted(savings, key=lambda it: (it.birth, savings[it][0].position))
        for own in ordered:
            if any(own.birth):
                earlier = (it for it in ordered if it.writer == own.writer and it.birth < own.birth)
                self._restate(own, savings[own], {it: savings[it] for it in earlier})
            replaced = (self._slots[it.id] for it in savings[own] if it.id in self._replaced)
            self._gone[own.writer].update(replaced)

    def _restate(
        self, own: Saving, patches: list[Entry], earlier: dict[Saving, list[Entry]]
    ) -> None:
        slots, old_rows = self._slots, own.flags & 3
        firsts = [first for found in earlier.values() for first in found]
        brings_back = old_rows == EQUAL_UNLESS_REPLACED and not self.is_a_repeat(own)
        gone = self._gone[own.writer] if brings_back else set()
        keyed = [it for it in firsts if own.key and Saving.of(it).key == own.key]
        of_key = {_place(it): it for it in reversed(keyed)}
        of_start = {_place(it): it for it in reversed(list(_of_its_start(own, patches, earlier)))}
        taken, rest = set[Hashable](), list[Entry]()
        for entry in patches:
            first = of_key.get(_place(entry))
            if first is None or type(_patch(first).content) is not type(_patch(entry).content):
                first = of_start.get(_place(entry))
                first = None if first is None or slots[first.id] in gone else first
            if first is None:
                rest.append(entry)
            else:
                slots[entry.id] = slots[first.id]
                taken.add(slots[first.id])
        free = defaultdict[Hashable, dict[Hashable, Entry]](dict)
        for first in firsts if old_rows >= EQUAL else ():
            patch, slot = _patch(first), slots[first.id]
            is_free = slot not in taken and slot not in gone
            if is_free and not patch.row_mark and not isinstance(patch.content, Flag):
                free[_said(first)].setdefault(slot, first)
        queues = {said: iter(found.values()) for said, found in free.items()}
        for entry in rest:
            first = next(queues.get(_said(entry), iter(())), None)
            if first is not None and _patch(first).at <= _patch(entry).at:
                slots[entry.id] = slots[first.id]


def _of_its_start(
    own: Saving, patches: list[Entry], earlier: dict[Saving, list[Entry]]
) -> Iterator[Entry]:
    """The patches of the earlier savings that this one starts with."""
    old_rows, at_place = own.flags & 3, defaultdict[int, list[Entry]](list)
    for entry in patches:
        at_place[_place(entry)].append(entry)

    def is_restated(first: Entry) -> bool:
        return _place(first) <= _place(patches[-1]) and all(
            _said(it) == _said(first) and _patch(first).at <= _patch(it).at
            for it in at_place[_place(first)]
        )

    for other, firsts in earlier.items() if old_rows >= OF_ITS_START else ():
        is_old = old_rows >= EQUAL or other.flags & HARMLESS
        is_named = firsts[0].nonce == own.texts[:8] or (is_old and other.texts[8:] == own.texts[8:])
        if is_named and all(map(is_restated, firsts)):
            yield from firsts
