// Passes requests through a chain of ordinary threads, beside busy threads of the idle class, and prints their delays.
//
//     taskset -c 0,1 ./chain REQUESTS_A_SECOND BUSY_THREADS IS_IDLE WORK_US NAP_US SLICE_US
//
// A busy thread naps after each WORK_US. See journal/one-core-for-ticks.md.
#define _GNU_SOURCE
#include <math.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { STAGES = 6, SECONDS = 3 };
static const long COST_US[STAGES] = {120, 100, 150, 300, 150, 60}, THREADS[STAGES] = {1, 1, 1, 4, 2, 1};
static int pipes[STAGES + 1][2];
static long rate, is_idle, work_us, nap_us, slice_us, delays[1 << 20];
static _Atomic long worked_us;

static long now_us(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static void burn(long time_us) {
  for (long end = now_us(CLOCK_THREAD_CPUTIME_ID) + time_us; now_us(CLOCK_THREAD_CPUTIME_ID) < end;)
    for (volatile int i = 0; i < 20000; i++) {}
}

static void *stage(void *number) {
  for (long n = (long)number, due; read(pipes[n][0], &due, 8) == 8; write(pipes[n + 1][1], &due, 8)) burn(COST_US[n]);
  return 0;
}

static void *busy(void *unused) {
  struct { uint32_t size, policy; uint64_t flags; int32_t nice, priority; uint64_t slice, deadline, period; } wish = {
      sizeof wish, SCHED_OTHER, 0, 10, 0, slice_us * 1000};
  syscall(SYS_sched_setattr, 0, &wish, 0);
  if (is_idle) sched_setscheduler(0, SCHED_IDLE, &(struct sched_param){0});
  for (;; worked_us += work_us) {
    burn(work_us);
    if (nap_us) usleep(nap_us);
  }
}

static void *source(void *unused) {
  for (long due = now_us(CLOCK_MONOTONIC);; write(pipes[0][1], &due, 8)) {
    due -= 1e6 * log(drand48()) / rate;
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){due / 1000000, due % 1000000 * 1000}, 0);
  }
}

static int ascending(const void *a, const void *b) { return *(long *)a - *(long *)b; }

int main(int count, char **words) {
  rate = atol(words[1]), is_idle = atol(words[3]), work_us = atol(words[4]), nap_us = atol(words[5]), slice_us = atol(words[6]);
  pthread_t thread;
  for (int n = 0; n <= STAGES; n++) pipe(pipes[n]);
  // The first stage stands for the network, which the kernel schedules as another group.
  pid_t network = fork();
  if (!network) setsid(), pthread_create(&thread, 0, source, 0), stage(0);
  for (long n = 1; n < STAGES; n++)
    for (int i = 0; i < THREADS[n]; i++) pthread_create(&thread, 0, stage, (void *)n);
  for (int i = 0; i < atoi(words[2]); i++) pthread_create(&thread, 0, busy, 0);
  long done = 0, end = now_us(CLOCK_MONOTONIC) + SECONDS * 1000000;
  for (long due; now_us(CLOCK_MONOTONIC) < end && read(pipes[STAGES][0], &due, 8) == 8;) delays[done++] = now_us(CLOCK_MONOTONIC) - due;
  kill(network, SIGKILL);
  qsort(delays, done, 8, ascending);
  printf("median %.1f ms, p99 %.1f ms, busy threads got %.2f of a core\n", delays[done / 2] / 1e3,
         delays[done * 99 / 100] / 1e3, worked_us / 1e6 / SECONDS);
}
