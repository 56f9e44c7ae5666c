"""A typed client for a twinlaw node's HTTP API. It needs only the standard library."""

from . import types
from .client import Client
from .errors import Problem, SomeFailed, Undone

__all__ = ["Client", "Problem", "SomeFailed", "Undone", "types"]
