#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <concepts>
#include <cstddef>

#include "base/status.h"

namespace flockfork {

// An array of integers that start as 0 and occupy memory only once they are written. A table with
// an entry for each page of an image would otherwise add 1 ms per GB to a fork's start latency.
template <std::integral Value>
class SparseArray {
 public:
  explicit SparseArray(size_t count) : count_(std::max<size_t>(count, 1)) {
    void* memory = mmap(nullptr, count_ * sizeof(Value), PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    FF_CHECK(memory != MAP_FAILED);
    values_ = static_cast<Value*>(memory);
  }
  SparseArray(const SparseArray&) = delete;
  SparseArray& operator=(const SparseArray&) = delete;
  ~SparseArray() { munmap(values_, count_ * sizeof(Value)); }

  Value& operator[](size_t index) const {
    FF_CHECK(index < count_);
    return values_[index];
  }

 private:
  size_t count_;
  Value* values_;
};

}  // namespace flockfork
