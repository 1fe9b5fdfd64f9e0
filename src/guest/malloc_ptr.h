// Heap ownership without operator new, which would make every guest load libstdc++.
#pragma once

#include <cstdlib>
#include <memory>
#include <type_traits>

namespace flockfork::guest {

struct FreeDeleter {
  void operator()(void* pointer) const { std::free(pointer); }
};

template <typename Value>
using MallocPtr = std::unique_ptr<Value, FreeDeleter>;

// Returns `count` zero-filled values, or null if memory is exhausted.
template <typename Value>
requires std::is_trivially_copyable_v<Value> MallocPtr<Value> AllocateZeroed(size_t count = 1) {
  return MallocPtr<Value>(static_cast<Value*>(std::calloc(count, sizeof(Value))));
}

}  // namespace flockfork::guest
