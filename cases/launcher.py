"""Starts `twinlaw serve` for the recorded check, the cases and the client's tests."""

import contextlib
import os
import random
import socket
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

POLL_S = 0.005
# Above the ports of `twinlaw fleet`, and below those that the kernel hands to outgoing connections.
PORTS = range(16_384, 32_768)
_claims: list[socket.socket] = []


def claim_port() -> int:
    """A free port that no other caller gets while this process lives, so a node can be down and come back to it.

    The claim is a name in the kernel's abstract namespace, which ends with the process.
    """
    for port in random.SystemRandom().choices(PORTS, k=1_000):
        claim = socket.socket(socket.AF_UNIX)
        with socket.socket() as probe, contextlib.suppress(OSError):
            claim.bind(f"\0twinlaw-test-port-{port}")
            probe.bind(("", port))
            _claims.append(claim)
            return port
        claim.close()
    raise OSError("no free port")


class NodeProcess(subprocess.Popen[bytes]):
    """What the node prints is added to `log`. `program` is the binary, after any command that is to run it."""

    def __init__(
        self,
        program: Sequence[str | Path],
        data: Path,
        options: Sequence[str],
        log: Path,
        env: Mapping[str, str] | None = None,
    ) -> None:
        self._log = log
        with log.open("ab") as output:
            self._log_start = log.stat().st_size
            command = [*program, "serve", "--data", data, *options]
            super().__init__(command, stdout=output, stderr=output, env=os.environ | dict(env or {}))

    def lives_until(self, holds: Callable[[], object], seconds: float) -> bool:
        """False if the node exits first, or the time is up. An `OSError` from `holds` means not yet."""
        deadline = time.monotonic() + seconds
        while self.poll() is None and time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                if holds():
                    return True
            time.sleep(POLL_S)
        return False

    def last_words(self) -> str | None:
        """The last line that this process printed, or None if it still runs."""
        if self.poll() is None:
            return None
        lines = self._log.read_bytes()[self._log_start :].decode(errors="replace").splitlines()
        return lines[-1] if lines else f"exit {self.returncode}"

    def crash(self) -> None:
        self.kill()
        self.wait()
