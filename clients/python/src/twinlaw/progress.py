"""Showing that a long call is getting somewhere."""

import contextlib
import sys
import time
from collections.abc import Callable, Iterator

REDRAWN_S = 0.3
CLEAR_LINE = "\r\x1b[K"


@contextlib.contextmanager
def counting(what: str, progress: Callable[[int], None] | None) -> Iterator[Callable[[], None]]:
    """Gives a function that counts one more. The count goes to `progress`, or else to standard error if that is a terminal."""
    is_shown = progress is None and sys.stderr is not None and sys.stderr.isatty()
    count, shown_at = 0, time.monotonic()

    def count_one() -> None:
        nonlocal count, shown_at
        count += 1
        if progress:
            progress(count)
        elif is_shown and time.monotonic() > shown_at + REDRAWN_S:
            shown_at = time.monotonic()
            print(f"{CLEAR_LINE}{count} {what}", end="", file=sys.stderr, flush=True)

    try:
        yield count_one
    finally:
        if is_shown:
            print(CLEAR_LINE, end="", file=sys.stderr, flush=True)
