#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

namespace flockfork {

enum class PageSize { kSmall, kHuge };

// Anonymous memory, aligned to 2 MiB, that no child process inherits and no core dump contains.
// Its pages are allocated when they are first written. Move-only.
class AnonymousMapping {
 public:
  // Rounds `size_bytes` up to a multiple of 2 MiB.
  static absl::StatusOr<AnonymousMapping> Create(uint64_t size_bytes, PageSize page_size);

  AnonymousMapping() = default;
  AnonymousMapping(AnonymousMapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
  AnonymousMapping& operator=(AnonymousMapping&& other) noexcept {
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~AnonymousMapping();

  std::span<std::byte> GetBytes() const { return bytes_; }

 private:
  std::span<std::byte> bytes_;
};

}  // namespace flockfork
