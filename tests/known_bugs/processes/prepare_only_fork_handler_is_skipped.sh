#!/bin/bash
# Defect: a clone with a new process ID skips each pthread_atfork entry that has no child handler.
#   A generator that reseeds after its prepare handler has run is safe after fork(2), but repeats in clones.
# Expected: the clone runs the prepare handlers, so the values differ.
# CONTROL=1 registers an empty child handler too.
. "$(dirname "$0")/../setup.sh" --hosts 4
. "$helper_directory/guests.sh"
build_guest <<'EOF'
#include <sys/random.h>
#include <sys/wait.h>
static uint64_t state;
static int needs_seed = 1;
static void request_seed(void) { needs_seed = 1; }
static void do_nothing(void) {}
static uint64_t draw_value(void) {
  if (needs_seed) needs_seed = getrandom(&state, sizeof state, 0) != sizeof state;
  return state = state * 6364136223846793005 + 1442695040888963407;
}
int main(int argument_count, char** arguments) {
  pthread_atfork(request_seed, NULL, atoi(arguments[1]) ? do_nothing : NULL);
  uint64_t values[4];
  int pipe_fds[2];
  pipe(pipe_fds);
  draw_value();
  pid_t child = fork();  // Shows that the generator is safe after fork(2).
  values[0] = draw_value();
  if (child == 0) _exit(write(pipe_fds[1], values, 8) != 8);
  if (read(pipe_fds[0], &values[1], 8) != 8 || wait(NULL) < 0 || values[0] == values[1]) return 2;
  ff_cluster* cluster;
  int id = fork_or_exit(3, 0, &cluster);
  values[0] = draw_value();
  if (id > 0) commit_and_exit(cluster, values, 8);
  int has_duplicate = 0;
  for (int member = 0; member <= 3; ++member) {
    if (member > 0) read_result_or_exit(cluster, member, &values[member], 8);
    printf("member %d: %016lx\n", member, values[member]);
    for (int other = 0; other < member; ++other) has_duplicate |= values[other] == values[member];
  }
  return has_duplicate;
}
EOF
run_guest "${CONTROL:-0}"
