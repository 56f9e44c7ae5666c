"""A typed client for a twinlaw node's HTTP API. It needs only the standard library."""

from . import types
from .client import Client
from .errors import Problem, Undone

__all__ = ["Client", "Problem", "Undone", "types"]
