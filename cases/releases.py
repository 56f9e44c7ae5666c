"""Running an earlier release."""

import contextlib
import os
from collections.abc import Iterator

import twin


@contextlib.contextmanager
def earlier_release() -> Iterator[None]:
    """Commands and starts use version 0.1.0 meanwhile."""
    current, os.environ["TWINLAW"] = twin.binary(), os.environ["TWINLAW_OLD"]
    try:
        yield
    finally:
        os.environ["TWINLAW"] = current
