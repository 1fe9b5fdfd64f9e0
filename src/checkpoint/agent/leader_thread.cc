#include "checkpoint/agent/leader_thread.h"

#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cerrno>

namespace flockfork {
namespace {

constexpr int kExitCheckIntervalMs = 20;

LeaderThread leader;
pthread_t leader_handle;
pid_t clone_pid = 0;  // Differs from getpid() in a clone's fork(2) child, which lacks the thread.
sem_t has_started;
sem_t may_exit;
// Has a value in the thread that forks. While that thread exists, the leader is not the last one.
pthread_key_t caller_key;
bool has_caller_key = false;

void WaitForSemaphore(sem_t& semaphore) { TEMP_FAILURE_RETRY(sem_wait(&semaphore)); }

void* RunLeaderThread(void* /*argument*/) {
  leader.tid = prctl(PR_GET_TID_ADDRESS, &leader.tid_address) == 0 ? gettid() : -errno;
  sem_post(&has_started);
  WaitForSemaphore(may_exit);
  // A clone's leader exits last, because its exit empties /proc/self. unshare(CLONE_THREAD) has no
  // effect, and fails with EINVAL if there is another thread.
  while (gettid() == getpid() && unshare(CLONE_THREAD) != 0 && errno == EINVAL) {
    poll(nullptr, 0, kExitCheckIntervalMs);
  }
  return nullptr;
}

// Returns 0 or an errno value.
int NotifyLeaderAtThreadExit() {
  if (!has_caller_key) {
    const int error = pthread_key_create(&caller_key, [](void* /*value*/) { sem_post(&may_exit); });
    if (error != 0) return error;
    has_caller_key = true;
  }
  return pthread_setspecific(caller_key, &leader);
}

}  // namespace

LeaderThread StartLeaderThread() {
  if (const int error = NotifyLeaderAtThreadExit(); error != 0) return {.tid = -error};
  if (getpid() == clone_pid) return leader;
  leader = {.main_tid = getpid()};
  sem_init(&has_started, /*pshared=*/0, /*value=*/0);
  sem_init(&may_exit, /*pshared=*/0, /*value=*/0);
  if (const int error = pthread_create(&leader_handle, nullptr, RunLeaderThread, nullptr);
      error != 0) {
    pthread_setspecific(caller_key, nullptr);
    return {.tid = -error};
  }
  WaitForSemaphore(has_started);
  if (leader.tid < 0) StopLeaderThread();
  return leader;
}

void StopLeaderThread() {
  if (getpid() == clone_pid) return;
  pthread_setspecific(caller_key, nullptr);
  sem_post(&may_exit);
  pthread_join(leader_handle, nullptr);
}

void RetainLeaderThread() { clone_pid = leader.tid = getpid(); }

}  // namespace flockfork
