#include "checkpoint/agent/leader_thread.h"

#include <linux/capability.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdlib>

#include "process/raw_syscall.h"

namespace flockfork {
namespace {

constexpr int kExitCheckIntervalMs = 20;
// The value of capability_request_count from the leader's exit, which later requests keep negative.
constexpr int kLeaderHasExited = INT_MIN;

LeaderThread leader;
pthread_t leader_handle;
pid_t clone_pid = 0;  // Differs from getpid() in a clone's fork(2) child, which lacks the thread.
sem_t has_started;
sem_t may_exit;  // Also posted once for each of the requests below.
std::atomic<int> capability_request_count = 0;
// Has a value in the thread that forks. While that thread exists, the leader is not the last one.
pthread_key_t caller_key;
bool has_caller_key = false;
// A robust mutex that the thread which has started the leader holds. The kernel sets
// FUTEX_OWNER_DIED in it even if that thread ends without running the destructor of caller_key.
// The leader never locks it, and waits on its futex word for both that event and may_exit.
pthread_mutex_t caller_mutex;

void WaitForSemaphore(sem_t& semaphore) { TEMP_FAILURE_RETRY(sem_wait(&semaphore)); }

std::atomic_ref<int> GetCallerFutex() { return std::atomic_ref(caller_mutex.__data.__lock); }

// Async-signal-safe. The futex is not private, because the kernel wakes it as a shared one.
void WakeLeader() {
  sem_post(&may_exit);
  GetCallerFutex() &= ~FUTEX_WAITERS;  // Fails a FUTEX_WAIT that the leader is about to call.
  InvokeSyscall(SYS_futex, &caller_mutex.__data.__lock, FUTEX_WAKE, 1);
}

// Returns false if the owner of caller_mutex has ended without a call of WakeLeader.
bool WaitForWakeup() {
  while (true) {
    const int futex_value = GetCallerFutex() |= FUTEX_WAITERS;
    if (sem_trywait(&may_exit) == 0) return true;
    if ((futex_value & FUTEX_OWNER_DIED) != 0) return false;
    InvokeSyscall(SYS_futex, &caller_mutex.__data.__lock, FUTEX_WAIT, futex_value, 0);
  }
}

// Leaves caller_mutex unlocked if the thread holds another robust mutex: the lock would write to
// that one's list entry, whose page can be inaccessible. An unlock then fails without effect.
void TryLockCallerMutex() {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&caller_mutex, &attributes);
  robust_list_head* head = nullptr;
  size_t head_bytes = 0;
  if (InvokeSyscall(SYS_get_robust_list, 0, &head, &head_bytes) == 0 && head != nullptr &&
      head->list.next == &head->list) {
    pthread_mutex_lock(&caller_mutex);
  }
}

// Returns false if CopyCapabilitiesToLeader has made no request.
bool ServeCapabilityRequest() {
  if (capability_request_count == 0) return false;
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, leader.main_tid};
  __user_cap_data_struct sets[_LINUX_CAPABILITY_U32S_3]{};
  if (InvokeSyscall(SYS_capget, &header, &sets) == 0) {
    header.pid = 0;
    InvokeSyscall(SYS_capset, &header, &sets);
  }
  --capability_request_count;
  InvokeSyscall(SYS_futex, &capability_request_count, FUTEX_WAKE_PRIVATE, 1);
  return true;
}

void* RunLeaderThread(void* /*argument*/) {
  leader.tid = prctl(PR_GET_TID_ADDRESS, &leader.tid_address) == 0 ? gettid() : -errno;
  sem_post(&has_started);
  bool is_woken = false;
  do {
    is_woken = WaitForWakeup();
  } while (is_woken && ServeCapabilityRequest());
  // A clone's leader exits last, because its exit empties /proc/self. unshare(CLONE_THREAD) has no
  // effect, and fails with EINVAL if there is another thread.
  while (gettid() == getpid() && unshare(CLONE_THREAD) != 0 && errno == EINVAL) {
    poll(nullptr, 0, kExitCheckIntervalMs);
    ServeCapabilityRequest();
  }
  // Other threads can remain if a seccomp filter denies unshare(2).
  capability_request_count = kLeaderHasExited;
  InvokeSyscall(SYS_futex, &capability_request_count, FUTEX_WAKE_PRIVATE, 1);
  // The caller's status is unknown, and seccomp may have killed it. This one becomes the process's,
  // unless a remaining thread ends the process.
  if (!is_woken) InvokeSyscall(SYS_exit, EXIT_FAILURE);
  return nullptr;
}

// Returns 0 or an errno value.
int NotifyLeaderAtThreadExit() {
  if (!has_caller_key) {
    const int error = pthread_key_create(&caller_key, [](void* /*value*/) { WakeLeader(); });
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
  capability_request_count = 0;
  sem_init(&has_started, /*pshared=*/0, /*value=*/0);
  sem_init(&may_exit, /*pshared=*/0, /*value=*/0);
  TryLockCallerMutex();
  if (const int error = pthread_create(&leader_handle, nullptr, RunLeaderThread, nullptr);
      error != 0) {
    pthread_setspecific(caller_key, nullptr);
    pthread_mutex_unlock(&caller_mutex);
    return {.tid = -error};
  }
  WaitForSemaphore(has_started);
  if (leader.tid < 0) StopLeaderThread();
  return leader;
}

void StopLeaderThread() {
  if (getpid() == clone_pid) return;
  pthread_setspecific(caller_key, nullptr);
  WakeLeader();
  pthread_join(leader_handle, nullptr);
  pthread_mutex_unlock(&caller_mutex);
}

void RetainLeaderThread() { clone_pid = leader.tid = getpid(); }

void CopyCapabilitiesToLeader() {
  if (clone_pid == 0 || getpid() != clone_pid || gettid() != leader.main_tid) return;
  ++capability_request_count;
  WakeLeader();
  for (int request_count = 0; (request_count = capability_request_count) > 0;) {
    InvokeSyscall(SYS_futex, &capability_request_count, FUTEX_WAIT_PRIVATE, request_count, 0);
  }
}

}  // namespace flockfork
