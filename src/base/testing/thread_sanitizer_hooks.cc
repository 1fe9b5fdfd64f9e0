// Adapts ThreadSanitizer to Debian's uninstrumented libraries. CMakeLists.txt passes --wrap to the
// linker for each symbol that is defined here. See journal/thread-safety.md.

#include <pthread.h>
#include <sanitizer/tsan_interface.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/types.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <ctime>
#include <tuple>

namespace {

thread_local bool has_private_descriptor_table = false;

using MutexMethod = void(void* mutex);

void AnnotateLock(MutexMethod* lock, void* mutex, unsigned flags) {
  __tsan_mutex_pre_lock(mutex, flags);
  lock(mutex);
  __tsan_mutex_post_lock(mutex, flags, /*recursion=*/0);
}

void AnnotateUnlock(MutexMethod* unlock, void* mutex, unsigned flags) {
  __tsan_mutex_pre_unlock(mutex, flags);
  unlock(mutex);
  __tsan_mutex_post_unlock(mutex, flags);
}

}  // namespace

extern "C" {

// The copies of an absl::Status share a reference count. The spin lock makes the annotations and
// the decrement one step. It is relaxed, so that it does not order all threads.
void __real__ZN4absl7debian36Status15UnrefNonInlinedEm(void* state);
void __wrap__ZN4absl7debian36Status15UnrefNonInlinedEm(void* state) {
  static std::atomic<pid_t> holder_pid;  // A fork(2) child takes over its parent's lock.
  while (holder_pid.exchange(getpid(), std::memory_order_relaxed) == getpid()) sched_yield();
  __tsan_release(state);
  __tsan_acquire(state);
  __real__ZN4absl7debian36Status15UnrefNonInlinedEm(state);
  holder_pid.store(0, std::memory_order_relaxed);
}

// The annotations that absl::Mutex has in an instrumented build. gRPC's internal mutexes get none,
// because they would order all threads that make calls, and so hide races between them.
MutexMethod __real__ZN4absl7debian35Mutex4LockEv;
void __wrap__ZN4absl7debian35Mutex4LockEv(void* mutex) {
  AnnotateLock(__real__ZN4absl7debian35Mutex4LockEv, mutex, 0);
}

MutexMethod __real__ZN4absl7debian35Mutex6UnlockEv;
void __wrap__ZN4absl7debian35Mutex6UnlockEv(void* mutex) {
  AnnotateUnlock(__real__ZN4absl7debian35Mutex6UnlockEv, mutex, 0);
}

MutexMethod __real__ZN4absl7debian35Mutex10ReaderLockEv;
void __wrap__ZN4absl7debian35Mutex10ReaderLockEv(void* mutex) {
  AnnotateLock(__real__ZN4absl7debian35Mutex10ReaderLockEv, mutex, __tsan_mutex_read_lock);
}

MutexMethod __real__ZN4absl7debian35Mutex12ReaderUnlockEv;
void __wrap__ZN4absl7debian35Mutex12ReaderUnlockEv(void* mutex) {
  AnnotateUnlock(__real__ZN4absl7debian35Mutex12ReaderUnlockEv, mutex, __tsan_mutex_read_lock);
}

// The only member of absl::ReleasableMutexLock is the pointer to its mutex.
void __wrap__ZN4absl7debian319ReleasableMutexLock7ReleaseEv(void** mutex) {
  AnnotateUnlock(__real__ZN4absl7debian35Mutex6UnlockEv, *mutex, 0);
  *mutex = nullptr;
}

MutexMethod __real__ZN4absl7debian35MutexD1Ev;
void __wrap__ZN4absl7debian35MutexD1Ev(void* mutex) {
  __real__ZN4absl7debian35MutexD1Ev(mutex);
  __tsan_mutex_destroy(mutex, __tsan_mutex_not_static);
}

// A grpc::ClientContext can release the last reference to a channel that ChannelPool has replaced.
// The decrement is inside gRPC, so the deallocation would seem to race with the channel's users.
void AnnotateIgnoreWritesBegin(const char* file, int line);
void AnnotateIgnoreWritesEnd(const char* file, int line);
[[gnu::weak]] void __real__ZN4grpc13ClientContextD1Ev(void* context);  // Some programs lack gRPC.
void __wrap__ZN4grpc13ClientContextD1Ev(void* context) {
  AnnotateIgnoreWritesBegin(__FILE__, __LINE__);
  __real__ZN4grpc13ClientContextD1Ev(context);
  AnnotateIgnoreWritesEnd(__FILE__, __LINE__);
}

// ThreadSanitizer's interceptor treats every clone(2) as a fork(2), which with CLONE_VM corrupts
// its state in the parent.
int __clone(int (*function)(void*), void* stack, int flags, void* argument, ...);
int __wrap_clone(int (*function)(void*), void* stack, int flags, void* argument,
                 pid_t* parent_tid) {
  return __clone(function, stack, flags, argument, parent_tid);
}

// ThreadSanitizer assumes one descriptor table. It would take the socket of a thread that has its
// own for another thread's file with the same number.
int __wrap_close_range(unsigned first_fd, unsigned last_fd, int flags) {
  has_private_descriptor_table |= (flags & CLOSE_RANGE_UNSHARE) != 0;
  return syscall(SYS_close_range, first_fd, last_fd, flags);
}

ssize_t __real_sendmsg(int fd, const msghdr* message, int flags);
ssize_t __wrap_sendmsg(int fd, const msghdr* message, int flags) {
  return has_private_descriptor_table ? syscall(SYS_sendmsg, fd, message, flags)
                                      : __real_sendmsg(fd, message, flags);
}

}  // extern "C"

// Clang 14's ThreadSanitizer does not intercept this function, but it sees pthread_mutex_trylock.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int pthread_mutex_clocklock(pthread_mutex_t* mutex, clockid_t clock,
                                       const timespec* deadline) noexcept {
  while (pthread_mutex_trylock(mutex) != 0) {
    timespec now{};
    clock_gettime(clock, &now);
    if (std::tie(now.tv_sec, now.tv_nsec) >= std::tie(deadline->tv_sec, deadline->tv_nsec)) {
      return ETIMEDOUT;
    }
    usleep(100);
  }
  return 0;
}
