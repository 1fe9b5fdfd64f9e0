#include "map/shim/runtime/readable_memory.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstring>

#include "base/page.h"

namespace flockfork {
namespace {

// rt_sigprocmask(2) copies its set before it rejects the operation, and has no other effect.
bool IsReadablePage(const char* address) {
  constexpr int kInvalidOperation = -1;
  const uintptr_t page_address = RoundDown(reinterpret_cast<uintptr_t>(address), kPageSize);
  if (page_address == 0) return false;
  const int saved_errno = errno;
  syscall(SYS_rt_sigprocmask, kInvalidOperation, page_address, nullptr, sizeof(uint64_t));
  const bool is_readable = errno != EFAULT;
  errno = saved_errno;
  return is_readable;
}

}  // namespace

bool IsReadableMemory(const void* address, size_t size_bytes) {
  const auto* const bytes = static_cast<const char*>(address);
  return IsReadablePage(bytes) && IsReadablePage(bytes + size_bytes - 1);
}

bool IsReadableString(const char* text) {
  while (IsReadablePage(text)) {
    const size_t remaining_bytes = kPageSize - reinterpret_cast<uintptr_t>(text) % kPageSize;
    if (strnlen(text, remaining_bytes) < remaining_bytes) return true;
    text += remaining_bytes;
  }
  return false;
}

bool IsReadableStringArray(const char* const* strings) {
  if (strings == nullptr) return true;
  for (; IsReadableMemory(strings, sizeof *strings); ++strings) {
    if (*strings == nullptr) return true;
    if (!IsReadableString(*strings)) break;
  }
  return false;
}

}  // namespace flockfork
