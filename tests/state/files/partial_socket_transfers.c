/* The pause of a fork shortens no blocked transfer on a socket, and hides no reset from it. */
#include <netinet/in.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include "state.h"

enum { kSize = 2 * kMebibyte };
enum {
  kWriteVector,
  kSendMessage,
  kSendFile,
  kReceive,
  kReceiveMessage,
  kResetReceive,
  kResetSend,
  kCallCount
};
static char *source, *destination;
static int file_fd, sockets[kCallCount][2];
static atomic_int tids[kCallCount];
static pthread_t threads[kCallCount];

static void* make_call(void* argument) {
  const intptr_t call = (intptr_t)argument;
  const int fd = sockets[call][0];
  char text[4] = "";
  struct iovec output[] = {
      {source, 5}, {source + 5, kSize - 7}, {NULL, 0}, {source + kSize - 2, 2}};
  struct iovec input[] = {{text, 1}, {text + 1, 1}, {text + 2, 1}};
  tids[call] = gettid();
  if (call == kWriteVector) EXPECT(writev(fd, output, 4) == kSize);
  if (call == kSendMessage)
    EXPECT(sendmsg(fd, &(struct msghdr){.msg_iov = output, .msg_iovlen = 4}, MSG_EOR) == kSize);
  if (call == kSendFile) EXPECT(sendfile(fd, file_fd, &(off_t){0}, kSize) == kSize);
  if (call == kReceive) EXPECT(recv(fd, text, 3, MSG_WAITALL) == 3 && strcmp(text, "abc") == 0);
  if (call == kReceiveMessage) {
    EXPECT(recvmsg(fd, &(struct msghdr){.msg_iov = input, .msg_iovlen = 3},
                   MSG_WAITALL | MSG_CMSG_CLOEXEC) == 3);
    EXPECT(strcmp(text, "abc") == 0);
  }
  if (call == kResetReceive) {
    EXPECT(recv(fd, text, 3, MSG_WAITALL) == 1);
    EXPECT(recv(fd, text, 3, 0) == -1 && errno == ECONNRESET);
  }
  if (call == kResetSend) {
    EXPECT(send(fd, source, kSize, 0) > 0);
    EXPECT(send(fd, source, 1, MSG_NOSIGNAL) == -1 && errno == ECONNRESET);
  }
  return NULL;
}

static void start_call(intptr_t call) {
  EXPECT(write(sockets[call][1], "a", 1) == 1);
  threads[call] = start_thread(make_call, (void*)call);
  wait_until_thread_sleeps(&tids[call]);
}

static void verify(bool is_clone) {
  (void)is_clone;
  for (int call = 0; call < kResetReceive; ++call) {
    if (call < kReceive) {
      EXPECT(recv(sockets[call][1], destination, kSize, MSG_WAITALL) == kSize);
      EXPECT(has_pattern(destination, kSize, 1));
    }
    EXPECT(write(sockets[call][1], "bc", 2) == 2 && pthread_join(threads[call], NULL) == 0);
  }
}

static void connect_over_loopback(int* fds) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  const int buffer_bytes = 16384;
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  EXPECT(setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes) == 0);
  EXPECT(bind(listener, (struct sockaddr*)&address, size) == 0 && listen(listener, 1) == 0);
  EXPECT(getsockname(listener, (struct sockaddr*)&address, &size) == 0);
  fds[0] = socket(AF_INET, SOCK_STREAM, 0);
  EXPECT(setsockopt(fds[0], SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof buffer_bytes) == 0);
  EXPECT(connect(fds[0], (struct sockaddr*)&address, size) == 0);
  fds[1] = accept(listener, NULL, NULL);
  close(listener);
}

int main(void) {
  source = map_memory(kSize, MAP_PRIVATE, -1);
  destination = map_memory(kSize, MAP_PRIVATE, -1);
  fill_pattern(source, kSize, 1);
  file_fd = memfd_create("source", 0);
  EXPECT(write(file_fd, source, kSize) == kSize);
  for (int call = 0; call < kCallCount; ++call) {
    if (call < kResetReceive) {
      EXPECT(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets[call]) == 0);
    } else {
      connect_over_loopback(sockets[call]);
    }
    start_call(call);
  }
  const ff_fork_options options = {.clone_count = 1, .max_attempts = 1, .timeout_ms = 60000};
  ff_cluster* cluster = NULL;
  const int member_id =
      ff_fork_with_flags(&options, FF_FORK_DETACH_DESCRIPTORS | FF_FORK_CALLING_THREAD, &cluster);
  if (member_id > 0) _exit(0);
  EXPECT(member_id == 0);
  expect_clones_succeed(cluster);
  for (int call = kResetReceive; call < kCallCount; ++call) {
    const struct linger reset = {.l_onoff = 1};
    EXPECT(setsockopt(sockets[call][1], SOL_SOCKET, SO_LINGER, &reset, sizeof reset) == 0);
    EXPECT(close(sockets[call][1]) == 0 && pthread_join(threads[call], NULL) == 0);
    close(sockets[call][0]);
  }
  fork_and_verify(verify);
}
