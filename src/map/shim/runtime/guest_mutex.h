#pragma once

#include <absl/base/thread_annotations.h>
#include <pthread.h>

namespace flockfork {

// An annotated mutex for code inside a guest. absl::Mutex has process-wide state, which the shim
// would share with the program's own Abseil, and which a child of fork(2) can inherit locked.
class ABSL_LOCKABLE GuestMutex {
 public:
  GuestMutex() = default;
  GuestMutex(const GuestMutex&) = delete;

  void Lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { pthread_mutex_lock(&mutex_); }
  void Unlock() ABSL_UNLOCK_FUNCTION() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_ = PTHREAD_MUTEX_INITIALIZER;
};

class ABSL_SCOPED_LOCKABLE GuestMutexLock {
 public:
  explicit GuestMutexLock(GuestMutex* mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) {
    mutex->Lock();
  }
  GuestMutexLock(const GuestMutexLock&) = delete;
  ~GuestMutexLock() ABSL_UNLOCK_FUNCTION() { mutex_->Unlock(); }

 private:
  GuestMutex* const mutex_;
};

}  // namespace flockfork
