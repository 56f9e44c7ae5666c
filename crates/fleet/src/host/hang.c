// Preloaded into a plant: no fsync returns while the file $TWINLAW_HANG exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

static int after_the_hang(const char *name, int file) {
    while (access(getenv("TWINLAW_HANG"), F_OK) == 0) usleep(10000);
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(file);
}
int fsync(int file) { return after_the_hang("fsync", file); }
int fdatasync(int file) { return after_the_hang("fdatasync", file); }
