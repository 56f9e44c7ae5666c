"""The canonical JSON of readings and trails: laws.md, "The reading"."""

import json
import re
from collections.abc import Mapping
from datetime import datetime, timedelta

from ..format.records import Decimal, Fields, Word


def present(fields: Mapping[str, object]) -> dict[str, object]:
    """Leaves out the fields that are absent."""
    return {name: value for name, value in fields.items() if value is not None}


def own_fields(record: object) -> dict[str, object]:
    """The fields that a dataclass has, by their names."""
    return present(vars(record))


def kind(record: object) -> str:
    return re.sub("(?<=.)(?=[A-Z])", "-", type(record).__name__).lower()


def time(unix_ms: int | None) -> str | None:
    if unix_ms is None:
        return None
    instant = datetime(1970, 1, 1) + timedelta(milliseconds=unix_ms)
    return instant.isoformat(timespec="milliseconds" if unix_ms % 1000 else "seconds") + "Z"


def dumps(value: object) -> bytes:
    return json.dumps(_plain(value), ensure_ascii=False, separators=(",", ":")).encode()


def _plain(value: object) -> object:
    match value:
        case Word():
            return value.word
        case Decimal():
            return str(value)
        case Fields():
            return _plain(dict(value.pairs))
        case bytes():
            return value.hex()
        case None | int() | str():
            return value
        case list() | tuple():
            return [_plain(item) for item in value]
        case dict():
            keys = sorted(value, key=lambda key: key.encode("utf-16-be"))
            return {key: _plain(value[key]) for key in keys}
        case _:
            return _plain(own_fields(value))
