#include "map/shim/runtime/private_heap.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <cstring>

#include "base/page.h"

namespace flockfork {
namespace {

alignas(std::max_align_t) std::array<std::byte, 256 << 10> buffer;
std::atomic<size_t> used_bytes = 0;
// With another TLS model, an access can call malloc.
[[gnu::tls_model("initial-exec")]] thread_local int scope_count = 0;

// Wraps around for a `pointer` below the buffer.
size_t GetOffset(const void* pointer) {
  return reinterpret_cast<uintptr_t>(pointer) - reinterpret_cast<uintptr_t>(buffer.data());
}

}  // namespace

PrivateHeapScope::PrivateHeapScope() { ++scope_count; }

PrivateHeapScope::~PrivateHeapScope() { --scope_count; }

void* AllocatePrivateBlock(size_t size) {
  if (scope_count == 0 || size == 0 || size > buffer.size()) return nullptr;
  const size_t offset = used_bytes.fetch_add(RoundUp(size, alignof(std::max_align_t)));
  return offset + size <= buffer.size() ? &buffer[offset] : nullptr;
}

bool IsPrivateBlock(const void* pointer) { return GetOffset(pointer) < buffer.size(); }

void* CopyPrivateBlock(const void* pointer, size_t size) {
  void* const copy = std::malloc(size);
  if (copy == nullptr) return nullptr;
  return std::memmove(copy, pointer, std::min(size, buffer.size() - GetOffset(pointer)));
}

}  // namespace flockfork
