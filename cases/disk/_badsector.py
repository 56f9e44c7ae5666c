"""A sector that the disk cannot read: each read of it fails with EIO, until something is written to it or its file is gone."""

from pathlib import Path

from _disk import CONTROL, SECTOR, lose_sector

from nodes import preload

SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The file BAD_SECTOR names an inode and a range of its bytes. */
static int is_bad(int fd, long start, long end) {
    char text[96] = {0};
    long inode, from, to, note = syscall(SYS_openat, AT_FDCWD, getenv("BAD_SECTOR"), O_RDONLY | O_CLOEXEC);
    struct stat file;
    if (note < 0) return 0;
    syscall(SYS_read, note, text, sizeof text - 1);
    syscall(SYS_close, note);
    if (sscanf(text, "%ld %ld %ld", &inode, &from, &to) != 3 || fstat(fd, &file) || !S_ISREG(file.st_mode)) return 0;
    return file.st_ino == inode && from < file.st_size && start < to && from < end;
}

ssize_t pread64(int fd, void *bytes, size_t size, off64_t at) {
    if (is_bad(fd, at, at + size)) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, bytes, size, at);
}

ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t at) {
    if (is_bad(fd, at, at + size)) unlink(getenv("BAD_SECTOR"));
    return syscall(SYS_pwrite64, fd, bytes, size, at);
}
"""


class BadSector:
    def __init__(self, folder: Path) -> None:
        self.folder, self.note = folder, folder / "bad-sector"
        self.env = preload(folder / "bad-sector.so", SOURCE) | {"BAD_SECTOR": str(self.note)}

    def make(self, file: Path, offset: int) -> None:
        if not CONTROL:
            lose_sector(file, offset)
            start, inode = offset // SECTOR * SECTOR, file.stat().st_ino
            (self.folder / f"inode-{inode}").hardlink_to(file)  # So that no new file gets its number.
            self.note.write_text(f"{inode} {start} {start + SECTOR}")
