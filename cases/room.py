"""Keeps chance from leading a case into the limit that `disk/sound_journal_is_a_possible_loss.py` shows.

The first two releases write zeros ahead of a log, and keep no durable note of its end. If such a log ends with a sector, those
zeros are byte for byte a lost batch, and the upgrade must report a possible loss. Random ids put about one log in 200 there.
So that log is left with too little room for a batch, as when its room is nearly used up. Only zeros are cut, and only as the
process ends, before a case does any damage. Every check stays as it is.
"""

import os
from collections.abc import Mapping, Sequence
from pathlib import Path

from launcher import NodeProcess

RELEASES_WITH_NO_NOTE = ("TWINLAW_OLD", "TWINLAW_PREVIOUS")
SECTOR_BYTES = 512
# A header, and the zeros in which a checksum may end. It is less than a commit.
SLACK_BYTES = 8


def changes_ns(data: Path) -> dict[Path, int]:
    """When the last file of each log was written."""
    logs = (sorted(data.glob(f"store/{log}.v1.*")) for log in ("log", "shelf", "journal"))
    return {file: file.stat().st_mtime_ns for files in logs for file in files[-1:]}


def cut_doubtful_room(file: Path) -> None:
    stored = file.read_bytes()
    end = len(stored.rstrip(b"\0"))
    gap_bytes = -end % SECTOR_BYTES
    if gap_bytes < SLACK_BYTES and end + gap_bytes + SLACK_BYTES < len(stored):
        os.truncate(file, end + gap_bytes + SLACK_BYTES)


class UnnotedProcess(NodeProcess):
    """A node of one of those releases. A log that it has not written to is left alone."""

    def __init__(
        self,
        program: Sequence[str | Path],
        data: Path,
        options: Sequence[str],
        log: Path,
        env: Mapping[str, str] | None = None,
    ) -> None:
        self._data, self._changes_ns, self._has_ended = data, changes_ns(data), False
        super().__init__(program, data, options, log, env)

    def wait(self, timeout: float | None = None) -> int:
        status = super().wait(timeout)
        if not self._has_ended:
            self._has_ended = True
            for file, _ in changes_ns(self._data).items() - self._changes_ns.items():
                cut_doubtful_room(file)
        return status
