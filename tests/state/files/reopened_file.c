/* The parent rewrites a file that its clone has reopened. Nothing that the clone has read counts.
 * The argument says how the clone reports: "result", "message" or "exit". Prints the
 * clone's failure reason. */
#include "state.h"

int main(int argument_count, char** arguments) {
  EXPECT(argument_count == 2);
  write_pattern_file("input", kPageSize, 1);
  wait_until_file_settles("input");
  const int fd = open("input", O_RDONLY);
  ff_cluster* cluster = NULL;
  const bool is_clone = fork_clones(1, &cluster) > 0;
  if (!is_clone) write_pattern_file("input", kPageSize, 2);
  ff_wait_barrier(cluster, -1);
  char byte = 0;
  if (is_clone) {
    EXPECT(read(fd, &byte, 1) == 1);
    if (!has_pattern(&byte, 1, 1)) EXPECT(mkdir("read_new_byte", 0755) == 0);
    if (strcmp(arguments[1], "result") == 0) ff_commit_result(cluster, &byte, 1);
    if (strcmp(arguments[1], "message") == 0) ff_send_message(cluster, 0, &byte, 1);
    return 0;
  }
  print_failure_reason(cluster);
  /* A file on tmpfs or on a remote file system is served, with the bytes of the fork instant. */
  if (access("read_new_byte", F_OK) != 0) return ff_join_clones(cluster, -1) == 1 ? 0 : 1;
  EXPECT(ff_read_result(cluster, 1, 0, &byte, 1) < 0);
  EXPECT(ff_receive_message(cluster, NULL, &byte, 1, 0) < 0);
  EXPECT(ff_join_clones(cluster, -1) == 0);
}
