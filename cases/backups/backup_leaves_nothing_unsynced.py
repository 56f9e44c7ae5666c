"""A backup that has exited 0 outlasts a power loss, since `backup.json` has the hash of every byte in it.

A library notes each file of the backup that is written, and forgets that file when it is synced.

Right: no such note is left, at a plant or at a tablet. With CONTROL=1 no write is noted.
"""

import os

import twin
from entries import hold
from nodes import preload
from outcome import finish, given

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static void note(int fd, int is_unsynced) {
    char link[40], path[4096] = {0};
    struct stat file;
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) <= 0 || !strstr(path, "/backups/") || fstat(fd, &file)) return;
    sprintf(path, "%s/%lu", getenv("NOTES"), file.st_ino);
    int noted = creat(path, 0600);
    if (is_unsynced) dprintf(noted, "unsynced");
    close(noted);
}
ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t at) {
    note(fd, atoi(getenv("NOTES_WRITES")));
    return ((__typeof__(pwrite64) *)dlsym(RTLD_NEXT, "pwrite64"))(fd, bytes, size, at);
}
int fsync(int fd) { return note(fd, 0), ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd); }
int fdatasync(int fd) { return note(fd, 0), ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd); }
"""

with twin.fleet() as fleet:
    (notes := fleet.root / "notes").mkdir()
    settings = {"NOTES": str(notes), "NOTES_WRITES": "0" if os.environ.get("CONTROL") == "1" else "1"}
    noting = preload(fleet.root / "noting.so", SOURCE) | settings
    plant = fleet.enrol("plant").start(options=["--start-alone"], env=noting)
    tablet = fleet.enrol("tablet").start(env=noting)
    plant.order(hold("P"))
    tablet.record([{"kind": "flag", "part": "P", "code": "crack", "text": "at the root"}])
    for node in plant, tablet:
        twin.cli("backup", "--data", node.data, "--output", fleet.root / "backups" / node.data.name)
    files = {file: notes / str(file.stat().st_ino) for file in fleet.root.glob("backups/*/data/store/*")}
    given(any(note.exists() for note in files.values()), "the library has noted nothing")
    unsynced = [file for file, note in files.items() if file.stat().st_size and note.exists() and note.read_text()]
    finish([f"{file.relative_to(fleet.root)} is not synced" for file in unsynced], "each file is synced")
