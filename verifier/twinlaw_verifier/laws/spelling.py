"""The firm form of a gauge's or a person's name: laws.md, "Measurements"."""

import re
from functools import lru_cache
from unicodedata import normalize

_SETTLED = re.compile(
    "[\0-\u052f\u1e00-\u206f\u2100-\u22ff\u2460-\u24ff"
    "\u3000-\u30ff\uac00-\ud7a3\ufe00-\ufe0f\ufeff-\uffee]"
)
_UNSEEN = re.compile(
    "[\0- \x7f-\xa0\xad\u034f\u2000-\u200f\u2028-\u202f\u205f-\u206f\ufe00-\ufe0f\ufeff]"
)
_DASH = re.compile("[\u2010-\u2015\u2212]")


def _plain(found: re.Match[str]) -> str:
    seen = _DASH.sub("-", _UNSEEN.sub("", normalize("NFKD", found[0])))
    return "".join(capital.lower() for capital in seen.upper())


@lru_cache(maxsize=1024)
def firm(gauge: str) -> str:
    return _SETTLED.sub(_plain, gauge)
