/* Internal pipes and socket pairs keep their unread data, capacity and closed ends. */
#include <sys/socket.h>

#include "state.h"

enum { kSize = 200000 };
static int large_pipe[2], ended_pipe[2], stream_pair[2], ended_pair[2], datagram_pair[2];
static char buffer[kSize];

static void verify(bool is_clone) {
  (void)is_clone;
  memset(buffer, 0, sizeof buffer);
  EXPECT(fcntl(large_pipe[0], F_GETPIPE_SZ) >= kSize);
  EXPECT(read(large_pipe[0], buffer, kSize) == kSize && has_pattern(buffer, kSize, 1));
  EXPECT(read(large_pipe[0], buffer, 1) == -1 && errno == EAGAIN);
  EXPECT(close(large_pipe[1]) == 0 && read(large_pipe[0], buffer, 1) == 0);
  EXPECT(read(ended_pipe[0], buffer, 9) == 2);
  EXPECT(read(ended_pipe[0], buffer, 9) == 0);
  EXPECT(read(stream_pair[0], buffer, 9) == 3 && read(stream_pair[1], buffer, 9) == 4);
  EXPECT(read(ended_pair[0], buffer, 9) == 5);
  EXPECT(read(ended_pair[0], buffer, 9) == 0);
  EXPECT(write(datagram_pair[0], "a", 1) == 1 && write(datagram_pair[0], "b", 1) == 1);
  EXPECT(read(datagram_pair[1], buffer, 9) == 1);
}

int main(void) {
  fill_pattern(buffer, kSize, 1);
  EXPECT(pipe2(large_pipe, O_NONBLOCK) == 0 && fcntl(large_pipe[1], F_SETPIPE_SZ, kSize) > 0);
  EXPECT(write(large_pipe[1], buffer, kSize) == kSize);
  EXPECT(pipe(ended_pipe) == 0 && write(ended_pipe[1], buffer, 2) == 2 &&
         close(ended_pipe[1]) == 0);
  EXPECT(socketpair(AF_UNIX, SOCK_STREAM, 0, stream_pair) == 0);
  EXPECT(write(stream_pair[1], buffer, 3) == 3 && write(stream_pair[0], buffer, 4) == 4);
  EXPECT(socketpair(AF_UNIX, SOCK_STREAM, 0, ended_pair) == 0);
  EXPECT(write(ended_pair[1], buffer, 5) == 5 && close(ended_pair[1]) == 0);
  EXPECT(socketpair(AF_UNIX, SOCK_DGRAM, 0, datagram_pair) == 0);
  fork_and_verify(verify);
}
