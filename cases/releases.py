"""Running an earlier release."""

import contextlib
import os
from collections.abc import Iterator

import twin


@contextlib.contextmanager
def earlier_release(variable: str = "TWINLAW_OLD") -> Iterator[None]:
    """Commands and starts use the build that this variable names meanwhile."""
    current, os.environ["TWINLAW"] = twin.binary(), os.environ[variable]
    try:
        yield
    finally:
        os.environ["TWINLAW"] = current
