#!/bin/bash
# Defect: with FF_FORK_CALLING_THREAD | FF_FORK_KEEP_PROCESS_ID, all clones have the ID of the
#   short-lived fork(2) child. They lose the lock owner, and they run no fork handler either.
# Expected: the ID and lock owners of the parent, new distinct IDs, or -EINVAL that
#   names the flag.
# CONTROL=1 passes only FF_FORK_KEEP_PROCESS_ID.
. "$(dirname "$0")/../setup.sh" --hosts 3
. "$helper_directory/guests.sh"
build_guest <<'EOF'
int main(int argument_count, char** arguments) {
  static pthread_mutex_t mutex = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
  pthread_mutex_lock(&mutex);
  unsigned flags = FF_FORK_KEEP_PROCESS_ID | (atoi(arguments[1]) ? 0 : FF_FORK_CALLING_THREAD);
  struct { int pid, unlock_error; } results[2];
  ff_cluster* cluster;
  int id = ff_fork_with_flags(&(ff_fork_options){.clone_count = 2, .timeout_ms = 30000}, flags, &cluster);
  if (id < 0) return puts(ff_get_last_error()), id == -EINVAL && strstr(ff_get_last_error(), "KEEP_PROCESS_ID") ? 0 : 2;
  if (id > 0) {
    results[0].pid = getpid(), results[0].unlock_error = pthread_mutex_unlock(&mutex);
    commit_and_exit(cluster, results, sizeof results[0]);
  }
  for (int index = 0; index < 2; ++index) {
    read_result_or_exit(cluster, index + 1, &results[index], sizeof results[0]);
    printf("parent_pid=%d clone_pid=%d unlock: %s\n", getpid(), results[index].pid, strerror(results[index].unlock_error));
  }
  return results[0].pid == results[1].pid && (results[0].pid != getpid() || results[0].unlock_error != 0);
}
EOF
run_guest "${CONTROL:-0}"
