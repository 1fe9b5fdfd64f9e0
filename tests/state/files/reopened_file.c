/* The parent rewrites a file that its clone has reopened. Nothing that the clone has read counts.
 * The argument says how the clone reports: "result", "message", "exit", or "late_output" for the
 * standard output of a child that outlives it. Prints the clone's failure reason. */
#include "state.h"

/* Returns true in the clone's child, and false in the parent, once the clone has exited. */
static bool fork_background_child(ff_cluster** cluster) {
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  const int member_id = ff_fork_with_flags(&options, FF_FORK_STDOUT_IS_RESULT, cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) {
    const pid_t clone_pid = getpid();
    if (fork() != 0) _exit(0);
    while (getppid() == clone_pid) usleep(10000);
    usleep(500000); /* For the daemon's check at the exit. */
    EXPECT(mkdir("exited", 0755) == 0);
  }
  while (access("exited", F_OK) != 0) usleep(10000);
  return member_id > 0;
}

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  write_pattern_file("input", kPageSize, 1);
  wait_until_file_settles("input");
  const int fd = open("input", O_RDONLY);
  ff_cluster* cluster = NULL;
  const bool has_late_output = strcmp(arguments[1], "late_output") == 0;
  const bool is_clone =
      has_late_output ? fork_background_child(&cluster) : fork_clones(1, &cluster) > 0;
  if (!is_clone) {
    write_pattern_file("input", kPageSize, 2);
    EXPECT(mkdir("written", 0755) == 0);
  }
  while (access("written", F_OK) != 0) usleep(10000);
  char byte = 0;
  if (is_clone) {
    EXPECT(read(fd, &byte, 1) == 1);
    if (!has_pattern(&byte, 1, 1)) EXPECT(mkdir("read_new_byte", 0755) == 0);
    if (strcmp(arguments[1], "result") == 0) ff_commit_result(cluster, &byte, 1);
    if (strcmp(arguments[1], "message") == 0) ff_send_message(cluster, 0, &byte, 1);
    if (has_late_output) EXPECT(write(STDOUT_FILENO, &byte, 1) == 1);
    return 0;
  }
  print_failure_reason(cluster);
  /* A file on tmpfs or on a remote file system is served, with the bytes of the fork instant. */
  if (access("read_new_byte", F_OK) != 0) return ff_join_clones(cluster, -1) == 1 ? 0 : 1;
  EXPECT(ff_read_result(cluster, 1, 0, &byte, 1) < 0);
  EXPECT(ff_receive_message(cluster, NULL, &byte, 1, 0) < 0);
  EXPECT(ff_join_clones(cluster, -1) == 0);
}
