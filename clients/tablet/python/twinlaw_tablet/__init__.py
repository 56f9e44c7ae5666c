"""A twinlaw tablet inside this process. UniFFI writes `_bindings`, and the rest adds what Python programs expect."""

from typing import TYPE_CHECKING

# A type checker goes by a name's first import, and the interpreter by its last.
if TYPE_CHECKING:
    from ._tablet import Tablet as Tablet
    from ._tablet import TabletError as TabletError

from . import _marshalling
from ._bindings import *  # type: ignore[assignment]
from ._bindings import twinlaw_tablet as _generated
from ._tablet import Tablet as Tablet

_marshalling.install()

# These are `Patch.MEASURE` and the rest, under names whose arguments a type checker can see.
Measure = _generated.UniffiEnumVariantPatchMeasure
Flag = _generated.UniffiEnumVariantPatchFlag
Note = _generated.UniffiEnumVariantPatchNote
Tag = _generated.UniffiEnumVariantPatchTag
Untag = _generated.UniffiEnumVariantPatchUntag
Count = _generated.UniffiEnumVariantPatchCount
Correct = _generated.UniffiEnumVariantPatchCorrect

# The same for `Stamped.RELEASE` and `Stamped.DISPOSE`.
StampedRelease = _generated.UniffiEnumVariantStampedRelease
StampedDispose = _generated.UniffiEnumVariantStampedDispose
