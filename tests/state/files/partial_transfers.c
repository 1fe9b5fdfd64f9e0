/* The pause of a fork does not shorten another thread's blocked write, writev or sendmsg, and such
 * a thread can still be cancelled. */
#include <sys/socket.h>
#include <sys/uio.h>

#include "state.h"

enum { kSize = kMebibyte, kHeaderSize = 100 };
enum { kWrite, kWritev, kSendmsg, kCancelled, kWriterCount };
static char *source, *destination;
static struct Writer {
  int fds[2];
  atomic_int tid;
  pthread_t thread;
} writers[kWriterCount];

static void* write_buffer(void* argument) {
  struct Writer* writer = argument;
  const int fd = writer->fds[1];
  struct iovec buffers[] = {{source, kHeaderSize},
                            {source + kHeaderSize, kSize / 2 - kHeaderSize},
                            {NULL, 0},
                            {source + kSize / 2, kSize / 2}};
  writer->tid = gettid();
  if (writer == &writers[kWritev]) {
    EXPECT(writev(fd, buffers, 4) == kSize);
  } else if (writer == &writers[kSendmsg]) {
    EXPECT(sendmsg(fd, &(struct msghdr){.msg_iov = buffers, .msg_iovlen = 4}, 0) == kSize);
  } else {
    EXPECT(write(fd, source, kSize) == kSize);
  }
  return NULL;
}

static void verify(bool is_clone) {
  (void)is_clone;
  for (int index = 0; index < kCancelled; ++index) {
    for (ssize_t offset = 0, read_bytes = 0; offset < kSize; offset += read_bytes) {
      read_bytes = read(writers[index].fds[0], destination + offset, kSize - offset);
      EXPECT(read_bytes > 0);
    }
    EXPECT(has_pattern(destination, kSize, 1));
  }
  EXPECT(pthread_cancel(writers[kCancelled].thread) == 0);
  for (int index = 0; index < kWriterCount; ++index) {
    EXPECT(pthread_join(writers[index].thread, NULL) == 0);
  }
}

int main(void) {
  source = map_memory(kSize, MAP_PRIVATE, -1);
  destination = map_memory(kSize, MAP_SHARED, -1);
  fill_pattern(source, kSize, 1);
  for (int index = 0; index < kWriterCount; ++index) {
    int* fds = writers[index].fds;
    EXPECT((index == kSendmsg ? socketpair(AF_UNIX, SOCK_STREAM, 0, fds) : pipe(fds)) == 0);
    writers[index].thread = start_thread(write_buffer, &writers[index]);
    wait_until_thread_sleeps(&writers[index].tid);
  }
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id = ff_fork_with_flags(&options, FF_FORK_CALLING_THREAD, &cluster);
  EXPECT(member_id >= 0);
  if (member_id > 0) return 0;
  expect_clones_succeed(cluster);
  fork_and_verify(verify);
}
