#pragma once

#include <memory>
#include <span>

#include "base/page.h"
#include "base/status.h"
#include "memory/anonymous_mapping.h"

namespace flockfork {

// Memory whose contents enter a pipe by reference, without the copy and the page allocations of
// write(2). No byte is written twice, because the pipe's reader may keep a page for any time, for
// example by splicing it on. Not thread-safe.
class SpliceBuffer {
 public:
  static constexpr size_t kCapacityBytes = size_t{256} << 20;

  // Returns null if the kernel has no transparent huge pages. Faulting in small ones costs more
  // than the copy.
  static std::unique_ptr<SpliceBuffer> Create();

  // Returns `size_bytes` of unused memory, at most kCapacityBytes. Invalidates earlier results.
  std::span<std::byte> Allocate(size_t size_bytes);

  bool Contains(std::span<const std::byte> bytes) const;

  // Appends `bytes`, which must not change afterwards, to the pipe `pipe_fd`.
  static absl::Status SpliceFully(int pipe_fd, std::span<const std::byte> bytes);

 private:
  explicit SpliceBuffer(AnonymousMapping pages) : pages_(std::move(pages)) {}
  void ReplacePages();

  const AnonymousMapping pages_;
  size_t used_bytes_ = 0;
};

}  // namespace flockfork
