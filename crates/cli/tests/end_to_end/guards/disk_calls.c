// Preloaded into a node. It lists what is synced in the file $SYNCED, and no page of a map of $UNREADABLE can be read.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void note(int file) {
    char link[32], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    ssize_t size = readlink(link, path, sizeof path - 1);
    if (size < 0 || !getenv("SYNCED")) return;
    path[size] = '\n';
    int list = open(getenv("SYNCED"), O_WRONLY | O_CREAT | O_APPEND, 0600);
    if (write(list, path, size + 1) < 0) abort();
    close(list);
}

int fsync(int file) { return note(file), syscall(SYS_fsync, file); }

int fdatasync(int file) { return note(file), syscall(SYS_fdatasync, file); }

// A page past the end of a file raises SIGBUS, as one that the disk cannot read does.
void *mmap64(void *address, size_t size, int protection, int flags, int file, off64_t offset) {
    struct stat bad, mapped;
    if (file >= 0 && getenv("UNREADABLE") && !stat(getenv("UNREADABLE"), &bad) && !fstat(file, &mapped) &&
        bad.st_ino == mapped.st_ino)
        file = memfd_create("empty", 0);
    return (void *)syscall(SYS_mmap, address, size, protection, flags, file, offset);
}

void *mmap(void *address, size_t size, int protection, int flags, int file, off_t offset) {
    return mmap64(address, size, protection, flags, file, offset);
}
