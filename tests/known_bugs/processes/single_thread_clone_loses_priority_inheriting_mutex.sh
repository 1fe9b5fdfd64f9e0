#!/bin/bash
# Defect: a parent with one thread holds a normal priority-inheriting mutex. Its clone gets a new
#   thread ID, so pthread_mutex_unlock gives EPERM and the next lock blocks forever.
# Expected: the mutex keeps its owner, or -ENOTSUP names it.
# CONTROL=1 uses a mutex without priority inheritance.
. "$(dirname "$0")/../setup.sh" --hosts 2
. "$helper_directory/guests.sh"
build_guest <<'EOF'
int main(int argument_count, char** arguments) {
  pthread_mutex_t mutex;
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  if (atoi(arguments[1]) == 0) pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  if (pthread_mutex_init(&mutex, &attributes) != 0 || pthread_mutex_lock(&mutex) != 0) return 2;
  ff_cluster* cluster;
  int errors[2], id = ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 30000}, &cluster);
  if (id < 0) return puts(ff_get_last_error()), id == -ENOTSUP && strstr(ff_get_last_error(), "mutex") ? 0 : 2;
  if (id > 0) {
    errors[0] = pthread_mutex_unlock(&mutex);
    errors[1] = pthread_mutex_timedlock(&mutex, &(struct timespec){time(NULL) + 3});
    commit_and_exit(cluster, errors, sizeof errors);
  }
  read_result_or_exit(cluster, 1, errors, sizeof errors);
  printf("unlock: %s; next lock: %s\n", strerror(errors[0]), strerror(errors[1]));
  return errors[0] != 0 || errors[1] != 0;
}
EOF
run_guest "${CONTROL:-0}"
