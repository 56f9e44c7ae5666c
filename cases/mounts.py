"""File systems that a case mounts. They need the right to mount."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from outcome import given


def unmount(folder: Path) -> None:
    """It is lazy, since the kernel calls a file system busy for a moment after its last user was killed and reaped."""
    subprocess.run(["umount", "--lazy", folder], check=True)


@contextlib.contextmanager
def mounted(folder: Path, kind: str, options: str, source: Path | str) -> Iterator[Path]:
    folder.mkdir(exist_ok=True)
    done = subprocess.run(["mount", "-t", kind, "-o", options, source, folder], check=False)
    given(not done.returncode, "cannot mount")
    try:
        yield folder
    finally:
        unmount(folder)


def small_disk(folder: Path, size: str = "24m", inodes: int = 10_000) -> contextlib.AbstractContextManager[Path]:
    return mounted(folder, "tmpfs", f"size={size},nr_inodes={inodes}", "tmpfs")


def resize(disk: Path, size: str) -> None:
    subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)
