#pragma once

#include <pthread.h>
#include <sys/types.h>

#include <array>
#include <cstddef>

namespace flockfork::guest {

// Keeps the calling thread the owner of its locks in a clone that gives it a new ID.
//
// Recursive, error-checking and priority-inheriting mutexes and write locks record the ID, and the
// C library has no list of them. So each one is updated when the program next uses it.
class LockOwners {
 public:
  // In the parent. Redirects all modules' imports of the lock functions, for good.
  void PrepareTransfer();

  // In a clone, before it uses any lock.
  void TransferLocks() const;

 private:
  static constexpr size_t kMaxLinkerMutexCount = 8;

  pid_t parent_tid_ = 0;
  // Those that the thread holds. The dynamic linker does not import its lock functions.
  std::array<pthread_mutex_t*, kMaxLinkerMutexCount> linker_mutexes_{};
  size_t linker_mutex_count_ = 0;
};

}  // namespace flockfork::guest
