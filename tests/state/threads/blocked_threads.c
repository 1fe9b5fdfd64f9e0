/* Blocking system calls neither fail nor return early, in the parent or in a clone. The second fork
 * finds the timed waits in restart_syscall. */
#include <linux/futex.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "state.h"

enum { kRead, kPoll, kEpoll, kReceive, kFutex, kSignalWait, kSleep, kSuspend, kCallCount };
enum { kHourMs = 3600000 };

static const struct timespec kHour = {.tv_sec = 3600};
static int data_pipe[2], ready_pipe[2], sockets[2], epoll_fd;
static atomic_int futex_word, handled_count, tids[kCallCount];
static atomic_bool is_woken;
static pthread_t threads[kCallCount];

static void count_signal(int signal_number) { handled_count += signal_number == SIGUSR2; }

static bool call_blocking_function(long call) {
  char byte = 0;
  sigset_t signals;
  sigemptyset(&signals);
  switch (call) {
    case kRead:
      return read(data_pipe[0], &byte, 1) == 1;
    case kPoll:
      return poll(&(struct pollfd){.fd = ready_pipe[0], .events = POLLIN}, 1, kHourMs) == 1;
    case kEpoll:
      return epoll_wait(epoll_fd, &(struct epoll_event){0}, 1, kHourMs) == 1;
    case kReceive:
      return recv(sockets[0], &byte, 1, 0) == 1;
    case kFutex:
      return syscall(SYS_futex, &futex_word, FUTEX_WAIT_PRIVATE, 0, &kHour) == 0 || errno == EAGAIN;
    case kSignalWait:
      sigaddset(&signals, SIGUSR1);
      return sigtimedwait(&signals, NULL, &kHour) == SIGUSR1;
    case kSleep:
      return nanosleep(&kHour, NULL) == -1 && errno == EINTR;
    default:
      return sigsuspend(&signals) == -1 && errno == EINTR;
  }
}

static void* block(void* argument) {
  const long call = (long)argument;
  sigset_t signals;
  sigfillset(&signals);
  if (call == kSleep) sigdelset(&signals, SIGUSR2);
  pthread_sigmask(SIG_SETMASK, &signals, NULL);
  tids[call] = gettid();
  EXPECT(call_blocking_function(call) && is_woken);
  pthread_sigmask(SIG_SETMASK, NULL, &signals);
  EXPECT(sigismember(&signals, SIGTERM));
  return NULL;
}

static void wake_threads(bool is_clone) {
  static int parent_call_count;
  for (int call = 0; call < kCallCount; ++call) wait_until_thread_sleeps(&tids[call]);
  if (!is_clone && ++parent_call_count == 1) return;
  is_woken = true;
  EXPECT(write(data_pipe[1], "x", 1) == 1 && write(ready_pipe[1], "x", 1) == 1);
  EXPECT(write(sockets[1], "x", 1) == 1);
  futex_word = 1;
  syscall(SYS_futex, &futex_word, FUTEX_WAKE_PRIVATE, 1);
  pthread_kill(threads[kSignalWait], SIGUSR1);
  pthread_kill(threads[kSleep], SIGUSR2);
  pthread_kill(threads[kSuspend], SIGUSR2);
  for (int call = 0; call < kCallCount; ++call) EXPECT(pthread_join(threads[call], NULL) == 0);
  EXPECT(handled_count == 2);
}

int main(void) {
  EXPECT(pipe(data_pipe) == 0 && pipe(ready_pipe) == 0);
  EXPECT(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0);
  EXPECT(setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &kHour, sizeof kHour) == 0);
  epoll_fd = epoll_create1(0);
  EXPECT(epoll_ctl(epoll_fd, EPOLL_CTL_ADD, ready_pipe[0], &(struct epoll_event){EPOLLIN, {0}}) ==
         0);
  EXPECT(sigaction(SIGUSR2, &(struct sigaction){.sa_handler = count_signal}, NULL) == 0);
  for (long call = 0; call < kCallCount; ++call) {
    threads[call] = start_thread(block, (void*)call);
    wait_until_thread_sleeps(&tids[call]);
  }
  fork_and_verify(wake_threads);
  fork_and_verify(wake_threads);
}
