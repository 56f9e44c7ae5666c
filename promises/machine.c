// Stands in for a node's machine. $MACHINE/clock has the seconds by which its wall clock is off. If $STORE is set, each
// change to a file there, and each sync, is written to $MACHINE/changes first, so that power.py can undo what is unsynced.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
#define REAL(f) ({ static __typeof__(f) *it; it ? it : (it = dlsym(RTLD_NEXT, #f)); })

static volatile int64_t *offset;
static const char *store, *machine;
static int changes = -1;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void begin(void) {
    char path[4096];
    machine = getenv("MACHINE"), store = getenv("STORE");
    snprintf(path, sizeof path, "%s/clock", machine);
    offset = mmap(0, 8, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0);
    snprintf(path, sizeof path, "%s/changes", machine);
    changes = open(path, O_WRONLY | O_APPEND | O_CREAT, 0600);
}
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = REAL(clock_gettime)(id, time);
    if (id == CLOCK_REALTIME && offset) time->tv_sec += *offset;
    return result;
}
static const char *inside(const char *path) {
    size_t size = store ? strlen(store) : 0;
    return size && !strncmp(path, store, size) && (!path[size] || path[size] == '/') ? path + size + !!path[size] : 0;
}
static int is_watched(int fd, struct stat *file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return store && readlink(link, path, sizeof path - 1) > 0 && inside(path) && !fstat(fd, file);
}
static void note(int64_t kind, int64_t inode, int64_t a, int64_t b, int64_t c, const void *bytes, int64_t size) {
    int64_t head[] = {kind, inode, a, b, c, size};
    if (writev(changes, (struct iovec[]){{head, sizeof head}, {(void *)bytes, size}}, 2) != 48 + size) abort();
}
// The bytes that a write or a cut is about to replace.
static void note_old(int kind, int fd, int64_t at, int64_t size) {
    struct stat file;
    fstat(fd, &file);
    int64_t kept = at >= file.st_size ? 0 : size < file.st_size - at ? size : file.st_size - at;
    char *old = calloc(kept + 1, 1);
    if (pread(fd, old, kept, at) != kept) abort();
    note(kind, file.st_ino, at, size, file.st_size, old, kept);
    free(old);
}
// A second name keeps the file, and its inode's number, until the next power loss.
static int64_t keep(const char *path) {
    struct stat file;
    char kept[4096];
    if (stat(path, &file)) return 0;
    snprintf(kept, sizeof kept, "%s/%lu", machine, file.st_ino);
    link(path, kept);
    return file.st_ino;
}
#define LOCKED(before, call) ({ pthread_mutex_lock(&lock); before; __auto_type result = call; int error = errno; \
    pthread_mutex_unlock(&lock); errno = error; result; })

ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t at) {
    struct stat file;
    if (!is_watched(fd, &file)) return REAL(pwrite64)(fd, bytes, size, at);
    return LOCKED(note_old('w', fd, at, size), REAL(pwrite64)(fd, bytes, size, at));
}
int ftruncate64(int fd, off64_t size) {
    struct stat file;
    if (!is_watched(fd, &file)) return REAL(ftruncate64)(fd, size);
    return LOCKED(note_old('t', fd, size, INT64_MAX), REAL(ftruncate64)(fd, size));
}
// A sync covers what was noted before it began. It takes some milliseconds, so that a power loss can fall inside it.
int fdatasync(int fd) {
    struct stat file;
    if (!is_watched(fd, &file)) return REAL(fdatasync)(fd);
    int64_t began = LOCKED(, lseek(changes, 0, SEEK_END));
    usleep(random() % (random() % 20 ? 4000 : 100000));
    return LOCKED(note('s', S_ISDIR(file.st_mode) ? 0 : file.st_ino, began, 0, 0, "", 0), 0);
}
int fsync(int fd) { return fdatasync(fd); }
static void note_name(const char *from, const char *to) {
    char names[1024];
    int size = snprintf(names, sizeof names, "%s/%s", inside(from), to ? inside(to) : "");
    int64_t inode = keep(from);
    if (inode) note('n', inode, to ? keep(to) : 0, 0, 0, names, size);
}
int rename(const char *from, const char *to) {
    return inside(from) && inside(to) ? LOCKED(note_name(from, to), REAL(rename)(from, to)) : REAL(rename)(from, to);
}
int unlink(const char *path) { return inside(path) ? LOCKED(note_name(path, 0), REAL(unlink)(path)) : REAL(unlink)(path); }
int linkat(int from_folder, const char *from, int folder, const char *to, int flags) {
    const char *name = inside(to);
    if (!name) return REAL(linkat)(from_folder, from, folder, to, flags);
    return LOCKED(, ({
        int linked = REAL(linkat)(from_folder, from, folder, to, flags);
        if (!linked) note('c', keep(to), 0, 0, 0, name, strlen(name));
        linked;
    }));
}
int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    int mode = va_arg(more, int);
    va_end(more);
    const char *name = inside(path);
    if (!name || !(flags & O_EXCL)) return REAL(open64)(path, flags, mode);
    return LOCKED(, ({
        int fd = REAL(open64)(path, flags, mode);
        if (fd >= 0) note('c', keep(path), 0, 0, 0, name, strlen(name));
        fd;
    }));
}
