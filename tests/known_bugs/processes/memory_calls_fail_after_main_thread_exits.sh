#!/bin/bash
# Defect: after a clone's main thread has called pthread_exit, /proc/self/maps is empty. libflockfork then no
#   longer makes MADV_FREE, MADV_WIPEONFORK and mremap across an untouched GiB work on inherited memory.
# Expected: these calls succeed, as in the parent.
# CONTROL=1 keeps the main thread alive.
. "$(dirname "$0")/../setup.sh" --hosts 2
. "$helper_directory/guests.sh"
build_guest <<'EOF'
#include <sys/mman.h>
static const size_t kMebibyte = 1 << 20, kGibibyte = 1 << 30;
static char *dense, *sparse;
static ff_cluster* cluster;
static int errors[3];
static void* change_memory(void* main_thread) {
  if (main_thread != NULL) pthread_join((pthread_t)main_thread, NULL);
  usleep(500000);
  errors[0] = madvise(dense, kMebibyte, MADV_FREE) == 0 ? 0 : errno;
  errors[1] = madvise(dense + 2 * kMebibyte, kMebibyte, MADV_WIPEONFORK) == 0 ? 0 : errno;
  errors[2] = mremap(sparse, 3 * kGibibyte, 4 * kGibibyte, MREMAP_MAYMOVE) != MAP_FAILED ? 0 : errno;
  commit_and_exit(cluster, errors, sizeof errors);
}
int main(int argument_count, char** arguments) {
  dense = memset(mmap(NULL, 64 * kMebibyte, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 7, 64 * kMebibyte);
  sparse = mmap(NULL, 3 * kGibibyte, 3, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  sparse[0] = sparse[3 * kGibibyte - 1] = 1;
  if (fork_or_exit(1, 0, &cluster) > 0) {
    pthread_t thread;
    int is_control = atoi(arguments[1]);
    pthread_create(&thread, NULL, change_memory, is_control ? NULL : (void*)pthread_self());
    if (is_control) pause();
    pthread_exit(NULL);
  }
  read_result_or_exit(cluster, 1, errors, sizeof errors);
  printf("errno: MADV_FREE=%d MADV_WIPEONFORK=%d mremap=%d\n", errors[0], errors[1], errors[2]);
  return errors[0] || errors[1] || errors[2];
}
EOF
run_guest "${CONTROL:-0}"
