/* Splices 4 GiB into the pipe on standard output. See journal/job-benchmark.md.
 *
 * Usage: pipe_writer PIPE_MIB SLEEP_US | cksum */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  static char buffer[32 << 20];
  memset(buffer, 'A', sizeof buffer);
  if (argument_count != 3 || fcntl(1, F_SETPIPE_SZ, atoi(arguments[1]) << 20) < 0) return 1;
  const int sleep_us = atoi(arguments[2]);
  for (int index = 0; index < 128; ++index) {
    for (size_t offset = 0; offset < sizeof buffer;) {
      const struct iovec part = {buffer + offset, sizeof buffer - offset};
      const ssize_t byte_count = vmsplice(1, &part, 1, 0);
      if (byte_count < 0) return 1;
      offset += byte_count;
      if (offset < sizeof buffer && sleep_us > 0) usleep(sleep_us);
    }
  }
}
