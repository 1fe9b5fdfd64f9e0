#include "guest/sqlite_exclusion.h"

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <span>
#include <utility>

#include "guest/deadline.h"
#include "guest/model/loaded_module.h"

namespace flockfork::guest {
namespace {

constexpr int kVfsMutexId = 11;         // SQLITE_MUTEX_STATIC_VFS1.
constexpr int kMinVersion = 3'009'000;  // Earlier ones lack that mutex.
constexpr int kLockTimeoutMs = 1000;
constexpr useconds_t kLockIntervalMicroseconds = 50;

// The first access to a thread_local variable can allocate, which a fork handler must not.
std::atomic<pthread_t> forking_thread = 0;
ScopedSqliteExclusion* current_exclusion = nullptr;  // Only for that thread.

void PrepareFork() {
  if (forking_thread == pthread_self()) current_exclusion->AcquireMutexes();
}

void FinishFork() {
  if (forking_thread == pthread_self()) current_exclusion->ReleaseMutexes();
}

void FinishForkInChild() {
  FinishFork();
  forking_thread = 0;
}

// Unlike a lock around the fork function, these handlers leave out the hooks of an interpreter,
// which can close a connection.
[[gnu::constructor]] void RegisterSqliteHandlers() {
  pthread_atfork(PrepareFork, FinishFork, FinishForkInChild);
}

}  // namespace

ScopedSqliteExclusion::ScopedSqliteExclusion() {
  VisitModules([this](const LoadedModule& module) {
    const auto get_version =
        reinterpret_cast<int (*)()>(module.FindSymbol("sqlite3_libversion_number"));
    const auto get_mutex =
        reinterpret_cast<void* (*)(int)>(module.FindSymbol("sqlite3_mutex_alloc"));
    const auto try_lock = reinterpret_cast<int (*)(void*)>(module.FindSymbol("sqlite3_mutex_try"));
    const auto unlock = reinterpret_cast<void (*)(void*)>(module.FindSymbol("sqlite3_mutex_leave"));
    if (get_version != nullptr && get_mutex != nullptr && try_lock != nullptr &&
        unlock != nullptr && get_version() >= kMinVersion && mutex_count_ < kMaxMutexCount) {
      mutexes_[mutex_count_++] = {get_mutex(kVfsMutexId), try_lock, unlock, /*is_held=*/false};
    }
  });
  current_exclusion = this;
  forking_thread = pthread_self();
}

ScopedSqliteExclusion::~ScopedSqliteExclusion() { forking_thread = 0; }

// The owner may wait for a lock that an earlier prepare handler has taken.
void ScopedSqliteExclusion::AcquireMutexes() {
  const Deadline deadline(kLockTimeoutMs);
  for (VfsMutex& mutex : std::span(mutexes_).first(mutex_count_)) {
    while (true) {
      mutex.is_held = mutex.try_lock(mutex.address) == 0;
      if (mutex.is_held || deadline.HasExpired()) break;
      usleep(kLockIntervalMicroseconds);
    }
  }
}

void ScopedSqliteExclusion::ReleaseMutexes() {
  for (VfsMutex& mutex : std::span(mutexes_).first(mutex_count_)) {
    if (std::exchange(mutex.is_held, false)) mutex.unlock(mutex.address);
  }
}

}  // namespace flockfork::guest
