/* Without an argument, forks onto host1 and host2. A further process of the clone executes this
 * program with an argument, and so asks for clones on all other hosts. */
#include <stdlib.h>
#include <string.h>

#include "expect.h"

int main(int argc, char** argv) {
  ff_cluster* cluster = NULL;
  if (argc > 1) {
    const int member_id = ff_fork(&(ff_fork_options){4, 1, 1, 60000}, &cluster);
    EXPECT(member_id >= 0);
    EXPECT(member_id > 0 || ff_join_clones(cluster, 60000) == 1);
    return 0;
  }
  const ff_fork_attributes attributes = {.clone_hosts = "host[1-2]"};
  const int member_id =
      ff_fork_with_attributes(&(ff_fork_options){1, 0, 1, 60000}, &attributes, &cluster);
  EXPECT(member_id >= 0);
  ff_member member;
  const int channel_fd = member_id == 0 ? -1 : ff_get_process_channel(cluster);
  if (member_id == 0) {
    expect_clones_succeed(cluster);
  } else if (channel_fd >= 0) {
    /* On a local pool, each host has another socket path. */
    char path[4096];
    EXPECT(read(channel_fd, &member, sizeof member) == sizeof member);
    snprintf(path, sizeof path, "%s/%s/guest.sock", getenv("FLOCKFORK_POOL"), member.host_name);
    EXPECT(setenv("FLOCKFORK_SOCKET", path, 1) == 0 && close_range(3, ~0U, 0) == 0);
    EXPECT(execl(argv[0], argv[0], "nested", NULL) == 0);
  } else {
    int pipe_fds[2];
    EXPECT(ff_get_member(cluster, 1, &member) == 0 && pipe(pipe_fds) == 0);
    EXPECT(write(pipe_fds[1], &member, sizeof member) == sizeof member);
    EXPECT(ff_wait_process(ff_start_process(cluster, STDOUT_FILENO, pipe_fds[0]), NULL, -1) == 0);
  }
  return 0;
}
