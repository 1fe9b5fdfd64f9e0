/* Makes the call in argv[1], "barrier" or "receive", while the test has stopped the parent's
 * daemon, and repeats it afterwards. The clone has already arrived and sent, so the repetition must
 * succeed. Each line of standard input starts one of the two calls. */
#include <err.h>
#include <errno.h>
#include <flockfork.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static long make_call(ff_cluster* cluster, const char* name, int timeout_ms) {
  char byte = 0;
  if (getchar() == EOF) errx(1, "standard input has ended");
  if (strcmp(name, "barrier") == 0) return ff_wait_barrier(cluster, timeout_ms);
  return ff_receive_message(cluster, NULL, &byte, 1, timeout_ms);
}

int main(int argc, char** argv) {
  if (argc != 2) errx(2, "usage: late_reply barrier|receive");
  setlinebuf(stdout);
  ff_cluster* cluster = NULL;
  const int id = ff_fork(&(ff_fork_options){.clone_count = 1, .timeout_ms = 60000}, &cluster);
  if (id < 0) errx(1, "ff_fork: %s", ff_get_last_error());
  if (id > 0) {
    ff_wait_barrier(cluster, 1000);
    ff_send_message(cluster, 0, "a", 1);
    ff_send_message(cluster, 0, "b", 1);
    _exit(ff_wait_barrier(cluster, -1) < 0);
  }
  char byte = 0;
  if (ff_receive_message(cluster, NULL, &byte, 1, -1) != 1) errx(1, "%s", ff_get_last_error());
  puts("ready");
  if (make_call(cluster, argv[1], 100) != -ETIMEDOUT) errx(1, "the first call did not time out");
  puts("timed out");
  if (make_call(cluster, argv[1], 10000) < 0) errx(1, "the repetition: %s", ff_get_last_error());
  return 0;
}
