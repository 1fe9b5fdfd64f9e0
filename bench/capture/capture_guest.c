/* A parent for capture_benchmark. Usage: capture_guest MIB huge|small THREAD_COUNT [SHARED_MIB]
 *
 * Alternates between a bare fork(2), whose duration it prints, and ff_fork. */
#include <errno.h>
#include <flockfork.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kRepeatCount = 9, kFillThreadCount = 16 };

typedef struct {
  char* start;
  size_t size;
} memory_part;

static double get_milliseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec * 1e3 + (double)now.tv_nsec / 1e6;
}

static void* wait_forever(void* unused) {
  pause();
  return unused;
}

static void time_bare_fork(void) {
  const double start_ms = get_milliseconds();
  const pid_t pid = fork();
  if (pid == 0) _exit(0);
  printf("{\"bare_fork_ms\": %.2f}\n", get_milliseconds() - start_ms);
  fflush(stdout);
  waitpid(pid, NULL, 0);
}

static void* fill_part(void* argument) {
  const memory_part* part = argument;
  return memset(part->start, 1, part->size);
}

/* Uses threads, because the first write to memory takes seconds per GB in a virtual machine. */
static void fill_memory(const char* size_mib, int flags, int advice) {
  const size_t size = strtoul(size_mib, NULL, 10) << 20;
  char* memory = mmap(NULL, size, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    perror("capture_guest: mmap");
    _exit(1);
  }
  madvise(memory, size, advice);
  pthread_t threads[kFillThreadCount];
  memory_part parts[kFillThreadCount];
  for (size_t index = 0; index < kFillThreadCount; ++index) {
    parts[index] = (memory_part){memory + size / kFillThreadCount * index, size / kFillThreadCount};
    pthread_create(&threads[index], NULL, fill_part, &parts[index]);
  }
  for (size_t index = 0; index < kFillThreadCount; ++index) pthread_join(threads[index], NULL);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4 && argument_count != 5) {
    fputs("usage: capture_guest MIB huge|small THREAD_COUNT [SHARED_MIB]\n", stderr);
    return 2;
  }
  fill_memory(arguments[1], MAP_PRIVATE,
              strcmp(arguments[2], "huge") == 0 ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  if (argument_count == 5) fill_memory(arguments[4], MAP_SHARED, MADV_NORMAL);
  for (long index = 1; index < strtol(arguments[3], NULL, 10); ++index) {
    pthread_t thread;
    pthread_create(&thread, NULL, wait_forever, NULL);
  }
  for (int repeat = 0; repeat < kRepeatCount; ++repeat) {
    time_bare_fork();
    ff_cluster* cluster = NULL;
    const int result =
        ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 120000}, &cluster);
    if (result > 0) _exit(0);
    if (result != -ECANCELED) {
      fprintf(stderr, "capture_guest: %s\n", ff_get_last_error());
      return 1;
    }
    sleep(1); /* The snapshot's exit must not compete with the next measurement. */
  }
  return 0;
}
