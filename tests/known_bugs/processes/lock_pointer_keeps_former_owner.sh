#!/bin/bash
# Defect: a clone with a new thread ID unlocks an inherited recursive mutex through a pointer from dlsym, and gets EPERM.
# Expected: the mutex keeps its owner. CONTROL=1 calls the function directly.
# Symptom: result of pthread_mutex_unlock: expected 0, actual 1$
. "$(dirname "$0")/../setup.sh" --hosts 2
. "$helper_directory/guests.sh"
build_guest <<'C'
#include <dlfcn.h>
int main(void) {
  static pthread_mutex_t mutex = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
  int (*unlock_mutex)(pthread_mutex_t*) = dlsym(RTLD_DEFAULT, "pthread_mutex_unlock");
  int result = pthread_mutex_lock(&mutex);
  ff_cluster* cluster;
  if (fork_or_exit(1, 0, &cluster) > 0) {
    result = getenv("CONTROL") ? pthread_mutex_unlock(&mutex) : unlock_mutex(&mutex);
    commit_and_exit(cluster, &result, sizeof result);
  }
  read_result_or_exit(cluster, 1, &result, sizeof result);
  printf("result of pthread_mutex_unlock: expected 0, actual %d\n", result);
  return result != 0;
}
C
run_guest
