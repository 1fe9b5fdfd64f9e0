#pragma once

#include <array>
#include <cstddef>

#include "guest/model/loaded_module.h"

namespace flockfork::guest {

// The thread pool of each loaded OpenBLAS, which starts when the library is loaded, as by `import
// numpy`. Its workers are idle unless another thread calls the library, and ignore the process ID.
class BlasPools {
 public:
  void CollectPools();

  bool IsEmpty() const { return pool_count_ == 0; }
  // Whether `address` is in one of the libraries.
  bool ContainsAddress(const void* address) const;

  // After their fork handlers have ended the workers. The next computation would start them too,
  // but can deadlock on that in OpenBLAS 0.3.30.
  void RestartWorkers() const;

 private:
  static constexpr size_t kMaxPoolCount = 16;

  struct Pool {
    std::span<char> code;
    int (*get_thread_count)();
    void (*set_thread_count)(int);
  };

  std::array<Pool, kMaxPoolCount> pools_{};
  size_t pool_count_ = 0;
};

// Returns the number of the process's threads that have not exited, or 1 without procfs. It does
// not allocate, so a prepare handler may have locked the allocator.
int CountThreads();

enum class OtherThreads { kNone, kBlasWorkers, kAny };

// Classifies the process's threads other than the calling one.
OtherThreads ClassifyOtherThreads(const BlasPools& pools);

}  // namespace flockfork::guest
