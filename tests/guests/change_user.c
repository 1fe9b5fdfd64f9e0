/* Forks as root, becomes the user in argv[1], and prints what each call on root's fork returns. */
#include <err.h>
#include <flockfork.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 2) errx(2, "usage: change_user UID");
  ff_cluster* cluster = NULL;
  const int id = ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 60000}, &cluster);
  if (id < 0) errx(1, "ff_fork: %s", ff_get_last_error());
  if (id > 0) _exit(ff_commit_result(cluster, "secret", 6) < 0);
  if (ff_join_clones(cluster, -1) != 1) errx(1, "the clone did not succeed");
  if (setuid((uid_t)strtol(argv[1], NULL, 10)) != 0) err(1, "setuid");

  char buffer[16];
  ff_member member;
  printf("%zd\n", ff_read_result(cluster, 1, 0, buffer, sizeof buffer));
  printf("%d\n", ff_get_member(cluster, 1, &member));
  printf("%d\n", ff_send_message(cluster, 0, "x", 1));
  printf("%d\n", ff_kill_clones(cluster));
  return 0;
}
