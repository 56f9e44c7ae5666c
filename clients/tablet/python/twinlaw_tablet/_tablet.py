"""A tablet's life in a Python process."""

import atexit
import os
import weakref
from typing import TYPE_CHECKING, Self

from ._bindings import twinlaw_tablet as _generated

if TYPE_CHECKING:

    class _HasVariants(type):
        def __getattr__(cls, name: str) -> type["TabletError"]: ...

    class TabletError(Exception, metaclass=_HasVariants):
        """The generated class gets its variants only as it is imported."""

else:
    TabletError = _generated.TabletError

_running: weakref.WeakSet[_generated.Tablet] = weakref.WeakSet()


class Tablet(_generated.Tablet):
    """A running tablet. Every call blocks, and any thread may make one. It stops at the end of a `with` block."""

    def __init__(self, folder: str | os.PathLike[str], settings: _generated.Settings | None = None) -> None:
        super().__init__(os.fspath(folder), settings or _generated.Settings())
        _running.add(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()


@atexit.register
def _stop_all() -> None:
    """A listener that is called while the interpreter is being taken down would end the process."""
    for tablet in list(_running):
        tablet.stop()


def _forget_all() -> None:
    """A child of `fork` has none of a tablet's threads, so it must not wait for them or free the parent's folder."""
    while _running:
        del _running.pop()._handle


os.register_at_fork(after_in_child=_forget_all)
