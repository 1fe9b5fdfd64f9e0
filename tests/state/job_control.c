/* SIGSTOP and SIGCONT, before and during ff_fork, fail neither the call nor a timed wait. */
#include <linux/futex.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "state.h"

enum { kWaiterCount = 7, kSeconds = 3600, kForkCount = 5 };
static atomic_int waiter_tids[kWaiterCount];
static atomic_int returned_count;

static void* run_timed_wait(void* tid) {
  struct timespec timeout = {.tv_sec = kSeconds};
  struct pollfd entry = {.fd = -1};
  int word = 0;
  sem_t semaphore;
  sem_init(&semaphore, 0, 0);
  const long index = (atomic_int*)tid - waiter_tids;
  waiter_tids[index] = gettid();
  if (index == 0) sleep(kSeconds);
  if (index == 1) poll(NULL, 0, -1);
  if (index == 2) sem_timedwait(&semaphore, &(struct timespec){.tv_sec = time(NULL) + kSeconds});
  if (index == 3) syscall(SYS_nanosleep, &timeout, &timeout);
  if (index == 4) syscall(SYS_poll, &entry, 1, -1);
  if (index == 5) syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &timeout);
  if (index == 6) syscall(SYS_clock_nanosleep, CLOCK_MONOTONIC, 0, &timeout, NULL);
  ++returned_count;
  pause();
  return NULL;
}

static void verify_waiters(bool is_clone) {
  (void)is_clone;
  for (int index = 0; index < kWaiterCount; ++index) wait_until_thread_sleeps(&waiter_tids[index]);
  EXPECT(returned_count == 0);
}

static void stop_and_continue_parent(void) {
  EXPECT(kill(getppid(), SIGSTOP) == 0 && usleep(100000) == 0 && kill(getppid(), SIGCONT) == 0);
}

static void verify_pending_signal(bool is_clone) {
  (void)is_clone;
  sigset_t signals;
  EXPECT(sigpending(&signals) == 0 && sigismember(&signals, SIGCONT) == 1);
}

int main(void) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCONT);
  const pid_t pid = getpid();
  EXPECT(sigprocmask(SIG_BLOCK, &signals, NULL) == 0 && kill(pid, SIGCONT) == 0);
  fork_and_verify(verify_pending_signal);

  for (int index = 0; index < kWaiterCount; ++index) {
    start_thread(run_timed_wait, &waiter_tids[index]);
  }
  verify_waiters(false);
  EXPECT(run_in_child(stop_and_continue_parent) == 0);
  verify_waiters(false);
  fork_and_verify(verify_waiters);

  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    while (kill(pid, SIGCONT) == 0) usleep(1000);
    _exit(0);
  }
  for (int index = 0; index < kForkCount; ++index) fork_and_verify(verify_waiters);
}
