#pragma once

#include <array>
#include <cstddef>

namespace flockfork::guest {

// SQLite has no fork handler. A thread holds the mutex of its VFS while it opens or closes a file,
// and a fork(2) child that inherits it can open none. While this object exists, each fork(2) of its
// thread holds that mutex. The ForkLock admits one object at a time.
// See journal/bugs/first_sqlite_connect_aborts_clone.md.
class ScopedSqliteExclusion {
 public:
  ScopedSqliteExclusion();
  ScopedSqliteExclusion(const ScopedSqliteExclusion&) = delete;
  ScopedSqliteExclusion& operator=(const ScopedSqliteExclusion&) = delete;
  ~ScopedSqliteExclusion();

  // For the fork handlers. A mutex that stays locked for 1 s is left to its owner.
  void AcquireMutexes();
  void ReleaseMutexes();

 private:
  static constexpr size_t kMaxMutexCount = 8;

  struct VfsMutex {
    void* address;
    int (*try_lock)(void*);
    void (*unlock)(void*);
    bool is_held;
  };

  std::array<VfsMutex, kMaxMutexCount> mutexes_{};  // One for each copy of SQLite.
  size_t mutex_count_ = 0;
};

}  // namespace flockfork::guest
